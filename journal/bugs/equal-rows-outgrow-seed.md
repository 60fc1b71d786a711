# New rows that equal the whole seed, and go on past it, are dropped

Script: `test/e2e/outputs/equal-rows-outgrow-seed.sh`. A model found it, as a tester.

**How it shows.** Two equal rows are saved. The resumed model writes four more from the file's start, and the output has four in all, with status 0. Release 0.6.0 had six.

**Cause.** The file has grown, no page was cut from it, and it begins with the seed, so it looks as if the model had appended two rows.

**Why it stayed open.** [The seed's entry](../seeding-a-launchs-file.md#seeing-a-rewrite) has the four ways that were weighed. It needs fewer saved rows than one interval has, and new ones with the same bytes.

**The design that was planned.** The bytes cannot decide, so ask. At the first call after a restore, suppose that a Fortran unit was opened since that restore, and that the file is now a repetition of the seed's last record. Refuse that call before it saves, and name two ways on: open the unit before the restore, where Kedge moves it to the end itself, or make `NAME.kedge-bare`. That stops a right model too, if it appends equal rows to equal rows. It also misses a model that repeats unequal saved rows exactly. To refuse every unit that is opened late while the seed is shorter than a page would catch that one, but would stop most right Fortran models at an early resume. Neither has been tried.

**The fix.** That test was built, with a relaunch in place of the refusal. Rows that repeat have no header, so a bare launch is right whether the unit appends or not, and nobody need be asked.

**What remains.** Unequal saved rows that come again exactly once, and are followed by others, still pass for the seed. See [observing instead of guessing](../observing-users-files.md).

**What the fix broke.** A model that tested it found that a right program which opens its file with `status='old'` could not run without that file, and so was stopped for good: `test/e2e/outputs/equal-rows-lose-old-file.sh`. Such a launch now begins with an empty file. A program that has read its rows may need them, so it is not doubted, and neither is any on a file system that records no reads.
