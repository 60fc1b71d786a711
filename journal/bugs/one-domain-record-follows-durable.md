# In one domain, a checkpoint is reported durable before the nodes have its record

Script: `core/one-domain-record-follows-durable`. A model that tested the release found it, when it ran the scripts of [an earlier bug](one-domain-keeps-no-records.md) without the wait that they gained with its fix. **It is open.**

**How it shows.** All agents are killed as soon as the ranks hear that a checkpoint is durable. If the store then loses that checkpoint's directory, it is listed as lost and every restore fails, though the nodes have good copies of every bundle.
If a backup is put back instead, it is neither listed nor pinned, and its ID can be given out again. The manual promises otherwise under "When the store loses a file" and "After a backup is put back".

On a busy machine, the earlier scripts failed in 6 of 20 runs without their wait. This script holds up the record's write with `strace`, and failed in 7 of 7. A `kedge run` that ended normally left the record in 12 of 12 runs.
Release 0.3.0 never writes the record, and always fails.

**Cause.** `recordOrders` gives the nodes such a record only once the checkpoint is durable, and the ranks are told at the same time. Until the write is done, the manifest is the only record.

**What was tried.** Nothing. The report to the ranks could wait for one node's record, but it would have to do without that when the disks are sick.
