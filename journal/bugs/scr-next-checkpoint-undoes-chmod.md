# The next SCR checkpoint opens a restart file that its owner had made private

Script: `test/privileged/scr/scr-next-checkpoint-undoes-chmod.sh`.

**Found by** a model, as a tester.

**Class:** SECURITY. The trigger is plain use, with no fault.

**Promise:** Promise 10 says that only the owner can read the checkpoints of a job.

**How it shows:** A program always writes its checkpoint to `state` with `fopen`. The owner gives that file the mode 600. After the next checkpoint it has the mode 644, and another user reads it. To write over the file would have kept its mode.

**Cause:** The program writes a new file in `.kedge-new`, with the mode of its umask. `move_file` in client/scr/place.c renames that over the old one, and does not look at the rights of the old one.

**Release 0.5.0:** It has this bug too.

**Fix.** A file that is to replace one of the user's gets that one's group and ACL, and no bit of mode that either lacks. SCR does so before it records the mode, so a file that is put back after a purge is closed too.

**Test.** The script, which failed before the fix.

**Cost.** A few more calls to the file system for each file that is replaced (reasoned).

**Elsewhere.** SCR's flush and restart, and VeloC's copy to the original path, use the same function. Only the checkpoint has a script.
