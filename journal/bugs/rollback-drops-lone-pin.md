# A rollback deleted a pin that was on its way to the store

Script: `rollback-drops-lone-pin`. A model that tested the core found it.

**How it showed.** In one domain, a job pinned its last step and closed. During that drain, `kedge rollback --pin-newer` and `kedge drain --wait` both succeeded. The pin was gone, and nothing said so.

**Cause.** In one domain a checkpoint is saved only by its drain. The end of a run deletes its unsaved commits, and only a skip recorded a missed pin. A new run that gave up waiting did the same.

**Fix.** A rollback waits for each pin that all ranks took before the command, for as long as its save moves. Whatever ends a run first lists those that are left as missed.
A pin that only some ranks reached is not listed, since the job will come to that step again.

**Tests.** The script, and `TestAPinThatEndsWithItsRunIsListedAsMissed`. Both failed before the fix.

**Cost.** In one domain, a rollback may wait for a whole drain, or for `--attempt-deadline` if the store stands still.
