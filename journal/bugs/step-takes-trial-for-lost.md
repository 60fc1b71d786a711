# A step named an abandoned trial when the job's own checkpoint was lost

Script: `step-takes-trial-for-lost`. A model that tested the operator's tools found it.

**How it showed.** The job's own step 20 had lost a file, and a trial's step 20 was pinned. `kedge rollback --step 20` resumed the job from the trial, and `kedge.open(step=20)` read it, with no word.

**Cause.** Both preferred any whole checkpoint of the step to a lost one.

**Fix.** The job's own goes first even if it is lost, so both fail. The trial can still be named by its ID.

**Test.** The script.

**Cost.** None. A checkpoint that has lost both copies of its manifest has no known step, so it cannot be told from one that was deleted.
