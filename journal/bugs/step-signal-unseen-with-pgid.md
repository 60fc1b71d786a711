# With proctrack/pgid, a signal to the model's step still ends in "the job finished"

Script: `test/privileged/launch/step-signal-unseen-with-pgid.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is unusual: `scancel --signal` to the model's own step, at a site that tracks processes by their group.

**Promise:** run.md: "A job that exits with 0 after a signal to its step counts as stopped."

**How it shows:** The model leaves after step 1 of 9, and `kedge run` exits with 0. With proctrack/linuxproc the status is 75.

**Cause:** `become_witness` calls `setpgid(0, 0)`, so the witness leaves the group that Slurm signals.

**Regression:** No. Release 0.5.0 fails too, but b704ce13 took the warning out of the manual.

**Fix.** srun starts each task through [an escort](../an-escort-for-each-task.md), which stays in the tasks' group, and tells Slurm's signals from the program's own by their sender.

**Test.** The script, which failed before the fix.

**Cost.** That file has it, and the steps that can have no escort.
