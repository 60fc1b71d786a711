# A step was read from the line that the job had abandoned

Script: open-step-abandoned. A model that followed up the testers' leads found it.

**How it showed.** After a rollback, `kedge.open(step=10)` returned the spoilt step 10, though the job's own was in the store.

**Cause.** The reader took the newest checkpoint of the step that was not lost.

**Fix.** It looks at those that were passed over only after the job's own, as `kedge rollback --step` does. The result says whether it was passed over.

**Test.** The script.

**Cost.** None.
