# In one domain, a checkpoint is reported durable before the nodes have its record

Script: `one-domain-record-follows-durable`. A model that tested the release found it, when it ran the scripts of [an earlier bug](one-domain-keeps-no-records.md) without the wait that they gained with its fix.

**How it shows.** All agents are killed as soon as the ranks hear that a checkpoint is durable. If the store then loses that checkpoint's directory, it is listed as lost and every restore fails, though the nodes have good copies of every bundle.
If a backup is put back instead, it is neither listed nor pinned, and its ID can be given out again. The manual promises otherwise under "When the store loses a file" and "After a backup is put back".

On a busy machine, the earlier scripts failed in 6 of 20 runs without their wait. This script holds up the record's write with `strace`, and failed in 7 of 7. A `kedge run` that ended normally left the record in 12 of 12 runs.
Release 0.3.0 never writes the record, and always fails.

**Cause.** `recordOrders` gives the nodes such a record only once the checkpoint is durable, and the ranks are told at the same time. Until the write is done, the manifest is the only record.

**Fix.** The ranks and `kedge drain --wait` hear of such a checkpoint only once one node has synced its record. They do not wait if every node that should keep it is diskless, has given up its disk, or has yet to sync an earlier record.
They wait for at most 30 s, which is how long any task may stand still. A record that a node offers from memory does not end the wait, since a busy disk causes that after 1 s.

**Tests.** The script, and `TestNobodyWhoWaitsHearsOfALoneCheckpointBeforeADiskHasItsRecordOrCannot`. Both failed before. The two earlier scripts have lost their waits.

**Cost.** Each save through the store is reported one small synced write later. If the disks stop taking records and still seem to take copies, one report is 30 s late, and calls may be skipped meanwhile.

**Not changed.** `kedge list` and the events show the checkpoint as soon as the store log has it. A leader that takes over within that one write does not wait for it.
The report does not wait for the nodes' copies of the bundles to reach their disks either, since the store has them.
