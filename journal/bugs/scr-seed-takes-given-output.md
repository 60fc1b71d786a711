# An SCR job cannot resume if its file of --output lies in a directory that it routes

Script: `test/privileged/scr/scr-seed-takes-given-output.sh`.

**Found by** a model, as a tester.

**Class:** CRASH. The trigger is plain use, with no fault. The saved work cannot be resumed with that command.

**Promise:** Promises 4 and 15 apply. The changelog says that `kedge run --output` keeps every row of an SCR program.

**How it shows:** A dataset is both a checkpoint and an output, and routes `results/`. The model keeps its log there, as `--output results/log`. The first run ends with 0. Each later launch fails with "cannot measure the output: No such file or directory", and the job gives up with 70.

**Cause:** `seed` in client/scr/seed.c copies the log, `.log.kedge` and `.log.kedge-aside` into the checkpoint, since `is_kedges` in aside.c knows only names that begin with `.kedge-`. The restart finds that they differ. It moves the open log of the new launch and the file of the new run to `.kedge-kept`, and puts back those of the last run.

**Release 0.5.0:** It fails sooner, in the first run, so the script gives 2 there.

**Fix.** With `--output`, a file that has a directory of runs beside it, its cuts, and any name with `.kedge` are neither seeded nor swept.

**Test.** The script, which failed before the fix.

**Cost.** One more look-up for each file of a routed directory, in a job with `--output`.

**Elsewhere.** The sweep of a plain checkpoint's directory uses the same test.
