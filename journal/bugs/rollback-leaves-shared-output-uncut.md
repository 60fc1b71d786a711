# After a rollback, an output that several ranks have finished keeps the abandoned rows

Script: `test/privileged/outputs/rollback-leaves-shared-output-uncut.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is plain. Ranks take turns to name one output, add a row, and drop it. The operator rolls back, and the job ends before it names that output again.

**Promise:** 15. After a restore, an output has exactly the rows that it had at the checkpoint.

**How it shows:** The job goes back to step 1 and ends at step 2 with 0. The output has the steps `1 1 3 3`.

**Cause:** Without `HELD_ALONE`, `is_disturbed` compares the IDs, and a rollback gives the old checkpoint a newer one. rollback-leaves-finished-output-uncut.md says so under "Elsewhere", but the manual and the known issues do not.

**Regression:** No. In release 0.5.0, the first run already goes wrong.

**Fix.** A restore no longer compares IDs. It [drops each mark that another rank had gone on from](../whose-mark-is-the-latest.md) by the checkpoint. Any naming from a mark that is left is lost work, so its rows are cut.

**Test.** The script, which failed before the fix.
