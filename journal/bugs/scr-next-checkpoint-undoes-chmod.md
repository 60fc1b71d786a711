# The next SCR checkpoint opens a restart file that its owner had made private

Script: `test/privileged/scr/scr-next-checkpoint-undoes-chmod.sh`.

**Found by** a model, as a tester.

**Class:** SECURITY. The trigger is plain use, with no fault.

**Promise:** Promise 10 says that only the owner can read the checkpoints of a job.

**How it shows:** A program always writes its checkpoint to `state` with `fopen`. The owner gives that file the mode 600. After the next checkpoint it has the mode 644, and another user reads it. To write over the file would have kept its mode.

**Cause:** The program writes a new file in `.kedge-new`, with the mode of its umask. `move_file` in client/scr/place.c renames that over the old one, and does not look at the rights of the old one.

**Release 0.5.0:** It has this bug too.

**Suggested fix:** Before the rename, narrow the rights of the staged file to those of the file that it replaces. By the code, `move_to_original` in client/veloc/persistent.c needs the same.

**Fix.** None has been tried yet, and the script is expected to fail.
