# The new rows of a private file of --output can be read by every user while the job runs

Script: `test/privileged/outputs/launch-file-ignores-private-output.sh`.

**Found by** a model, as a tester.

**Class:** SECURITY. The trigger is plain use, with no fault.

**Promise:** Promise 10 applies, and docs/reference/outputs.md says that the file of a run has the group, mode and ACL of the output.

**How it shows:** Between two runs the owner gives `stats.txt` the mode 600. During the second run that name has a file of mode 644, and another user reads the rows of the saved step 2 from it. Without `--output` the file stays private.

**Cause:** `SetAside` in internal/launch/outputs/outputs.go frees the name, so the program creates a new file with the mode of its umask. `kdg_restart_feed` in client/c/outputs/feed.c never gives that file the rights of the output.

**Release 0.5.0:** It has this bug too.

**Fix.** The takeover gives the launch's file the output's rights. A file that the program makes later gets them at the next checkpoint: `late-launch-file-stays-public.sh`.

**What is left.** Until then it has the umask's mode, and whoever has opened it meanwhile can read on. To make the file for the program would fail one that insists on a new file. **Cost.** A few system calls at those two points.
