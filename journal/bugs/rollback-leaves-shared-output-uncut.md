# After a rollback, an output that several ranks have finished keeps the abandoned rows

Script: `test/privileged/outputs/rollback-leaves-shared-output-uncut.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is plain. Ranks take turns to name one output, add a row, and drop it. The operator rolls back, and the job ends before it names that output again.

**Promise:** 15. After a restore, an output has exactly the rows that it had at the checkpoint.

**How it shows:** The job goes back to step 1 and ends at step 2 with 0. The output has the steps `1 1 3 3`.

**Cause:** Without `HELD_ALONE`, `is_disturbed` compares the IDs, and a rollback gives the old checkpoint a newer one. rollback-leaves-finished-output-uncut.md says so under "Elsewhere", but the manual and the known issues do not.

**Regression:** No. In release 0.5.0, the first run already goes wrong.

**Suggested fix:** Compare `again.after` with the ID of the checkpoint whose data the restored one has. Otherwise list it as a known issue.

**Fix.** None has been built. A probe's reply does not say whose data a checkpoint has, so the suggested fix changes the leader, the agent and the rank's protocol. The script is expected to fail.
