# An empty file of --output that its owner made private is opened to every user

Script: `test/privileged/outputs/given-output-forgets-private-mode.sh`.

**Found by** a model, as a tester.

**Class:** SECURITY. The trigger is plain use, with no fault.

**Promise:** Promise 10 applies, and docs/reference/outputs.md says that the file of a run has the group, mode and ACL of the output.

**How it shows:** Before the first run, the owner makes `stats.txt` an empty file of mode 600. The model appends to it, under the umask 022. With `--output stats.txt` it ends with mode 644, and another user reads it. Without that flag it stays private.

**Cause:** `copy_fed` in client/c/outputs/feed.c calls `kdg_copy_rights` from the file of the launch whenever the output has no rows yet. That file is new, since `kedge run` has moved the one of the user aside, so it has only the mode that the umask gives.

**Release 0.5.0:** It leaves the finished output private.

**Fix.** A run's file that has taken the rights of an existing output keeps them, rows or not. Only one with no forerunner takes those of the program's file. Until then it has the mode 0601, so that a relaunch can tell it from a file that its owner closed.
The takeover also closes the launch's own file to whoever cannot read the output.

**What is left.** A launch's file has the umask's mode until the restore, or until a checkpoint if the program makes it later. **Cost.** An output that the program never makes is left empty, with that odd mode.
