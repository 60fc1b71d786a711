# A backup that was taken under agents of 0.3.0 did not hold

Script: `live-backup-of-old-release`. A model that tested the operator's tools found it.

**How it showed.** Under 0.3.0, a store was backed up at step 9000, and the job was then reset or rolled back by mistake in the same allocation. After the upgrade the backup was put back.
The job resumed from the nodes' step 20, and deleted the backup's checkpoints.

**Cause.** [A record from after a backup](backup-same-allocation.md) is known by its number of the log's last entry. Records of 0.3.0 have none, so all of the backup's own epoch were believed.

**Fix.** Such a record is foreign if its step is before that of the newest durable checkpoint, and nothing says why. A reset would be in the log, a rollback would be in the log or in the record,
and a call with `KEDGE_REPLACE` has a parent that is believed. A foreign record is passed over, and the newest is pinned.

A model that tested this fix showed with `upgrade-passes-over-own-counters` that a VeloC program's steps rise and fall with its names, so a plain upgrade passed its saved work over.
A record with a label is now foreign only if the job's clock has gone back too, which takes a reset.

**Not built.** `kedge recover` could have ended the old epoch at the store's newest checkpoint. But it writes nothing to a consistent log, and it also serves when nodes are gone, where the others' saved work must count.

**Tests.** The scripts, and `TestAnEarlierReleaseGoesBehindTheNewestDurableCheckpointOnlyForAReason`.

**Cost.** If 0.3.0 went back with `KEDGE_REPLACE`, saved three times and drained nothing, that work was pinned after the upgrade, as a model that tested the operator's tools showed with `upgrade-passes-over-replace`.
A record is now also believed if an earlier save of its run is. It takes one `kedge rollback` only if the nodes no longer have the run's first save, which they keep while it drains.

**What the records cannot show.** A mistaken run that has passed the backup's step has the records of a job that is ahead of a slow store. One that still has its rollback's record has those of a rollback
while the store was down. An SCR or VeloC job's rollback leaves no sign at all. These must be believed, so the manual says to delete the nodes' copies for such a backup.
