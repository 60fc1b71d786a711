# New rows that equal the whole seed, and go on past it, are dropped

Script: `test/e2e/outputs/equal-rows-outgrow-seed.sh`. A model found it, as a tester.

**How it shows.** Two equal rows are saved. The resumed model writes four more from the file's start, and the output has four in all, with status 0. Release 0.6.0 had six.

**Cause.** The file has grown, no page was cut from it, and it begins with the seed, so it looks as if the model had appended two rows.

**Why it stayed open.** [The seed's entry](../seeding-a-launchs-file.md#seeing-a-rewrite) has the four ways that were weighed. It needs fewer saved rows than one interval has, and new ones with the same bytes.

**The design that was planned.** The bytes cannot decide, so ask. At the first call after a restore, suppose that a Fortran unit was opened since that restore, and that the file is now a repetition of the seed's last record. Refuse that call before it saves, and name two ways on: open the unit before the restore, where Kedge moves it to the end itself, or make `NAME.kedge-bare`. That stops a right model too, if it appends equal rows to equal rows. It also misses a model that repeats unequal saved rows exactly. To refuse every unit that is opened late while the seed is shorter than a page would catch that one, but would stop most right Fortran models at an early resume. Neither has been tried.

**Two attempts that were not kept.** That test was built, with a relaunch in place of the refusal, in "outputs: observe reads of the seed, and doubt rows that repeat". Rows that repeat have no header, so a launch without them seemed right whether the unit appends or not. The script passed. But a model that tested it found right programs that it broke, with scripts in `test/e2e/outputs`.

| Each later launch began with | What broke |
|---|---|
| No file | A unit with `status='old'` could not open it, and the job was stopped for good: `equal-rows-lose-old-file.sh`. |
| An empty file, and only if the seed had not been read | A stream unit that writes at each step's `POS` left a hole, with status 0: `equal-rows-get-a-hole.sh`. A program that reads its file at its end missed the saved rows: `equal-rows-hidden-from-reader.sh`. |

Both changed the launch of right programs on a guess, to help one that does not append. A fix must observe where the unit writes, and not what.

**The fix.** gfortran flushes the first record and ends the file there, so for a while the file is exactly one record long. That is an observation of where the unit writes, and no right program that appends produces it. `client/c/outputs/lookout.c` looks for it in two places.

| Where | What it sees by itself |
|---|---|
| Before the binding flushes the unit | A model whose later rows are still in its buffer, as in the script. There is no race. |
| In a thread that inotify wakes at each write | A model that flushes each row: `test/e2e/outputs/flushed-equal-rows-outgrow-seed.sh`, which failed before, with a text and an unformatted file. |

If the seed is also unread, all of the file is new, and no relaunch is needed. If the file system records no reads, the launch is made bare, as for a longer seed. A program that has read the file is left as before, since one that trims its last row and writes it again must keep its seed. The three scripts above still pass.

These were weighed too. A word in the shared page beyond the file's end is zeroed by a truncation, but also by every writeback. A signal from inotify would look at the very moment of the truncation, but needs a handler in the user's program.

**What remains.** A model that flushes a second row before the thread has woken is missed. A model whose seed is one line, and which calls `ENDFILE` before its first row, gets that line twice; the older rule for a touched file already took it for a rewrite if no row followed.
