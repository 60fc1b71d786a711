# New rows that equal the whole seed, and go on past it, are dropped

Script: `test/e2e/outputs/equal-rows-outgrow-seed.sh`. A model found it, as a tester.

**How it shows.** Two equal rows are saved. The resumed model writes four more from the file's start, and the output has four in all, with status 0. Release 0.6.0 had six.

**Cause.** The file has grown, no page was cut from it, and it begins with the seed, so it looks as if the model had appended two rows.

**Why it is open.** [The seed's entry](../seeding-a-launchs-file.md#seeing-a-rewrite) has the four ways that were weighed. It needs fewer saved rows than one interval has, and new ones with the same bytes.

**The design that was planned.** The bytes cannot decide, so ask. At the first call after a restore, suppose that a Fortran unit was opened since that restore, and that the file is now a repetition of the seed's last record. Refuse that call before it saves, and name two ways on: open the unit before the restore, where Kedge moves it to the end itself, or make `NAME.kedge-bare`. That stops a right model too, if it appends equal rows to equal rows. It also misses a model that repeats unequal saved rows exactly. To refuse every unit that is opened late while the seed is shorter than a page would catch that one, but would stop most right Fortran models at an early resume. Neither has been tried.

**Two attempts that were not kept.** That test was built, with a relaunch in place of the refusal, in "outputs: observe reads of the seed, and doubt rows that repeat". Rows that repeat have no header, so a launch without them seemed right whether the unit appends or not. The script passed. But a model that tested it found right programs that it broke, with scripts in `test/e2e/outputs`.

| Each later launch began with | What broke |
|---|---|
| No file | A unit with `status='old'` could not open it, and the job was stopped for good: `equal-rows-lose-old-file.sh`. |
| An empty file, and only if the seed had not been read | A stream unit that writes at each step's `POS` left a hole, with status 0: `equal-rows-get-a-hole.sh`. A program that reads its file at its end missed the saved rows: `equal-rows-hidden-from-reader.sh`. |

Both changed the launch of right programs on a guess, to help one that does not append. A fix must observe where the unit writes, and not what.
