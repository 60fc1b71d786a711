# A backup that was taken under running agents did not hold

Script: `backup-same-allocation`. A model that tested the operator's tools found it.

**How it showed.** The job was reset by mistake and started again, in the allocation in which the backup was taken. With the backup put back, it resumed from the nodes' step 20, and deleted the backup's step 9000.

**Cause.** [Only a whole epoch could be foreign](backup-old-nodes.md). The backup listed its own, so all of that epoch's later records counted as the job's.

**Fix.** A record has the number of the log's last entry at its commit, and a claim notes the last entry of the epoch before. A record that knew of a later entry is foreign: it is passed over, and the newest is pinned.
If `recover` finds such a manifest, the log is only behind its own data, and the epoch is believed as far as that manifest. The first version believed all of it, and `live-backup-believes-nodes` showed the same bug for a backup of a running job.

A model that tested this fix showed that the first record after the backup still carries the backup's own number, with `backup-takes-later-rollback`. If that is a rollback, the job went back behind the backup's newest checkpoint, and deleted it.
Such a record is now passed over by [the rule for gaps that the log lacks](unsaved-commit-beats-durable.md), from which rollbacks had been exempt. A plain save of that kind continues the backup, and the job goes on from it.

**Tests.** The scripts.

**Cost.** Two new fields. A rollback behind the newest durable checkpoint of which the store has nothing does not outlive its cluster, and has to be given again. After such a backup is put back, it takes one `kedge rollback` to go on from newer work on the nodes.
