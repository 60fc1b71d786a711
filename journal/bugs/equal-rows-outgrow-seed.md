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

**A third attempt: a lookout.** gfortran flushes the first record and ends the file there, so for a while the file is exactly one record long. The commit "outputs: notice a unit that writes a short seed again from its start" looked for that before each flush, and in a thread that inotify woke at each write. This script and `test/e2e/outputs/flushed-equal-rows-outgrow-seed.sh` passed.

A model that tested it then wrote a grid of 96 gfortran programs, by position, form, access, flushing and rows. A stream unit never ends its file, quick steps outran the thread, and one right program got a row twice. `test/e2e/outputs/zeros-in-every-kind-of-unit.sh` has five of them.

| Code | Right, of 96 |
|---|---|
| Release 0.6.0, which has no seed | 96 |
| The seed alone | 47 |
| With the lookout | 66 |
| With the trial below, and no lookout | 96 |

**The fix: a trial that cannot mislead.** The first two attempts had the right sign, which is rows that repeat, and the wrong answer to it. Now that sign only has the launch repeated once with the seed's first four bytes masked. Its length is the same and the file is there, and the first launch has shown that the program does not read it before its first call. Any write from the start changes the mask, whatever its bytes, and is then treated as a rewrite with other rows always was. If the mask lasts, it is put right at that call, and `NAME.kedge-appends` spares later resumes. `client/c/outputs/trial.c` has it.

| Way | Why not |
|---|---|
| Mask at once, with no first launch | A program that reads its table back would meet the mask, and might crash. |
| Try every unit that is opened late | Most Fortran models would pay a relaunch. Rows that have a step or a time cannot come again. |
| A word in the shared page beyond the file's end | A truncation zeroes it, but so does every writeback. |

The first version took the mask for a new first line of the program's, and added it to the output. `equal-rows-lose-old-file.sh` caught that.

**What it costs.** A right program whose saved rows repeat, or are only one or two, pays one relaunch in its life. One that rewrites pays two.

**What remained.** All of the following has since been [closed](../proving-an-append.md). A program that writes three or more unequal rows again exactly, at other steps, and then more, is not tried. Where no reads are recorded, a program with equal rows that reads them meets the mask, and the trial costs a second relaunch, or needs the sign by hand if the program crashes on it.

A model tried the trial in 114 runs, and found three programs that escape it: `test/e2e/outputs/equal-rows-escape-their-trial.sh`, which 0.6.0 passes. A file that anything has read is not tried, since a program that reads its table back and writes it again would save the mask. A C or Python program that has closed the file shows nothing of how it was opened, and to doubt them all would cost each short output a relaunch. Trials also come one output at a time, so five outputs that first grew at different checkpoints took six launches.
