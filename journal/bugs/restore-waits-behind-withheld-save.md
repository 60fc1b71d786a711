# In a store outage, restores waited behind a save that was withheld

The manual admitted this, as a cost of [withholding the first save after a fall back](passed-over-returns.md). Release 0.3.0 had promised that restores go on. It has no script.

**How it showed.** The store was down, and the job had fallen back and taken a checkpoint. If it then crashed, its restore waited until the store was back.

**Cause.** One flag held back both the report of the save and every choice of a restore.

**Fix.** A restore goes on without the store, as in 0.3.0, unless a rollback has yet to reach it. At first it could also take the checkpoint that is withheld. That [gave a wrong answer](restored-save-passes-nothing-over.md), so such a restore waits again.

**Why the save still waits.** A later allocation may have the holders of the checkpoint that was passed over, and none of the nodes that know of that. It then sees the same as if the job had never saved again, in which case it must restore that checkpoint.
Only the store reaches every allocation, so the save cannot be reported before the store has the gap.

**Tests.** `TestARestoreDoesNotWaitForTheStoreBehindASaveThatDoes` and `TestARollbackHoldsRestoresUpUntilTheStoreHasIt`.

**Cost.** None.
