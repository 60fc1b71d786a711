# An upgrade after a crash forgot the nodes that had been added

Script: `upgrade-forgets-added-nodes`. A model that tested [the quorum of disks](../quorum-of-disks.md) found it.

**How it showed.** Under 0.4.0, two nodes joined while the store was read-only, and held a shard of step 20. All nodes lost power, and Kedge was upgraded.
The restore did not wait for the two, and took step 10.

**Cause.** Release 0.4.0 names such nodes only in its commit records. The field was dropped when the nodes' notices took that job over.

**Fix.** The leader learns members from both, in one place. It leaves out the records that no restore can want.

**Cost.** One field that is read and never written.

**What stays.** A rollback that 0.4.0 had given to the nodes and could not log, before such a crash, looks exactly like one that a backup has undone.
The first restore then asks the operator, although no backup was put back. Both checkpoints are whole and on offer. Believing the record would be a guess, and wrong after a backup.
