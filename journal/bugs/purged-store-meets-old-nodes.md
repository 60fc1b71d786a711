# After a purge, a job resumed from the copies of an earlier allocation

Script: `purged-store-meets-old-nodes`. A model that tested `kedge recover --from` found it.

**How it showed.** The operator recovered from a node that had step 9000. The scheduler then gave the job nodes that had kept step 10.
The job resumed from there without a word. When the later nodes came back, step 9000 was deleted.

**Cause.** The new log said only that the job had saved. It forgot how far the job had got, though it was made from the very record that says so.

**Fix.** That record becomes a manifest, and the log's floor. The store is then as a purge that spares the log leaves it, which the leader already handles:
no restore goes behind the floor, and the nodes that have it write it again. The restore's error now says that a lost checkpoint can come back, since it had offered only a rollback and a reset.

**Rejected.** A floor with no listed checkpoint would have been taken for a durable one by `kedge drain`. A gap over all older IDs would have given an error that names nothing to bring back.

**Cost.** If the newest checkpoint is no longer whole, going on from the one before takes a `kedge rollback`.
