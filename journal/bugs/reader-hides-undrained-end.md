# A plotter hid that the job's last checkpoint never reached the store

Script: `test/privileged/launch/reader-hides-undrained-end.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is ordinary: a time limit during the last drain, and a requeue on other nodes.

**Promise:** P13b: `kedge run` exits with 0 only if the job's last checkpoint is durable.

**How it shows:** The model ended at step 20, and the store has step 10. The requeued script skips the model, and its plotter restores step 10. The status is 0, and nothing mentions step 20, which is still on the old nodes. Without the plotter the status is 7.

**Cause:** `doubtFinish` (supervisor/outcome.go) uses `Reached` only if the launch neither restored nor saved. A launch that only restores ends in `case call == nil`. `noteEnd` also lowers `Reached` to the checkpoint that such a run restored.

**Regression:** No. Release 0.5.0 fails too. It is a gap in the fix of undrained-end-of-strict-script, 81397a54.

**Suggested fix:** Set `result.last` to `Reached` whenever the launch made no checkpoint call, and never lower `Reached` for a run that only restored.

**Fix.** Once a run has come to its own end, its last checkpoint must be durable after any launch that takes none, even one that restores.

**Test.** The script, which failed before the fix.

**Cost.** If that checkpoint is lost for good, the job gets 0 only by saving again.
