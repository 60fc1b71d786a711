# A rollback that was undone lost a checkpoint that was owed to the store

Script: `undone-rollback-loses-owed`. A model that tested the operator's tools found it. It is what [an earlier fix](undone-rollback-loses-rule.md) had left.

**How it showed.** Step 200 waited for a slow store, since the rule named it. The operator rolled back past it, and forward again. It was never drained, and was deleted with no event.

**Cause.** A checkpoint that had once been passed over was neither owed nor drained, even if the job descended from it again.

**Fix.** Both now go by whether the job has left it, as the rule does for durable checkpoints.

**Test.** The script.

**Cost.** None.
