# Checkpoints are saved while a compressed output is open in a child gzip, and its rows are lost

Script: `test/privileged/outputs/piped-gzip-output-loses-rows.sh`.

**Found by** a model, as a tester.

**Class:** LOSS. The trigger is an ordinary fault, in a program that compresses through `popen`. That program breaks the rule to close such an output, which Kedge says that it enforces.

**Promise:** Promise 15 covers the rows. The changelog says that a checkpoint is refused while a compressed output is open.

**How it shows:** A C model writes `energy.txt.gz` through `popen("gzip >>PATH", "w")`, and flushes that stream before each checkpoint. The steps 1 to 3 are saved. The rank and its gzip are killed in step 4. The job resumes and ends with 0. The steps 1 to 3 are in no file.

**Cause:** `mark_file` in client/c/outputs/survey.c asks `kdg_is_compressed` only if `berth->open` is set, and that counts only the descriptors of the rank itself. `kdg_is_open_in_child` would find the gzip, but it is used only for files of `--output`.

**Release 0.5.0:** It has this bug too.

**Fix.** A checkpoint is refused while a descendant of the rank reads a pipe of its own, and writes an output. That is one which prints to the file, or is a shell that was told `>PATH` and has yet to open it.

**Not chosen.** `kdg_is_open_in_child` runs after the call has returned. It would refuse a program that rightly opens and closes such a pipe in each step, which `closed-pipe-is-accepted.sh` tries.

**Cost,** by reasoning: a rank with children reads their entries in `/proc` in each pause. A kernel without `CONFIG_PROC_CHILDREN` shows none, and a filter that lies behind a named pipe, or [opens the file itself](piped-reader-stops-saves.md), is not found.
