# Undoing a reset also brought back what came after the backup

Scripts: `backup-undoes-reset-on-nodes` and `backup-behind-old-rollback`. A model that tested the operator's tools found them. Both came with [the fix that undoes a reset](backup-copied-over-is-deleted.md).

**How it showed.** A backup was copied over a store that had been reset. The job resumed from a later trial that the nodes still had, or from the target of a later rollback.

**Cause.** `recover` only lowered the reset's mark. That made every record below the old mark good again, and left the gaps of later rollbacks over the backup's checkpoints.

**Fix.** It passes over all IDs between the newest checkpoint that it finds and the old mark, and cuts later gaps back to that checkpoint.

**Tests.** The scripts.

**Cost.** None.
