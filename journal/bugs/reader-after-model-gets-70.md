# A last checkpoint that was saved was reported as skipped

Script: `test/privileged/launch/reader-after-model-gets-70.sh`.

**Found by** a model, as a tester.

**Class.** It is WRONG. The trigger is plain use: a job in one domain runs a model and then a program that restores its result.

**Promise.** `kedge run` exits with 0 if the job finished. A new run waits for a save that is under way.

**How it shows.** The model takes a required checkpoint of step 20, and closes. The plotter waits for it, and restores step 20. `kedge run` then says "its last checkpoint was skipped: run ... was replaced by a newer run", adds that this checkpoint is durable, and exits with 70. It also came in 3 runs of 3 with a fast store. It did not show in three tries with two domains.

**Cause.** The new run replaces the old one before the node has heard of the outcome. `settleLastCall` in internal/node/runs then makes up a skip with the cause "replaced", and `doubtFinish` believes that.

**Release 0.5.0.** It has the bug too.

**Suggested fix.** Send a run its last outcomes together with its refusal. Or have `doubtFinish` look for a checkpoint of that run and call before it believes such a skip.

**Fix.** The status names the call that made the newest saved checkpoint. `kedge run` believes that over a node's word of a skip.

**Test.** The script, which failed before the fix.

**Cost.** None.
