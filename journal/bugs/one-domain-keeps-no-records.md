# Nodes in one domain kept no commit records

Scripts: `one-domain-purge-not-mended` and `one-domain-backup-reuses-ids`. A model that tested the core found them.

**How it showed.** The store lost the newest checkpoint's directory between allocations. The nodes had good copies, but it was called lost, and every restore failed.
After a backup was put back, the nodes' later checkpoints were deleted with no pin, and their IDs were used again.

**Cause.** A checkpoint that only the store can save must have no record on the nodes, or a later epoch would take it for saved. That stayed so once it was durable, and the manifest was then its only record.

**Fix.** The nodes get its record as soon as it is durable.

**Tests.** The scripts.

**Cost.** One small synced file on each keeper for each checkpoint. The ranks did not wait for it, so the manifest was still the only record if all agents died within that write. That has [a fix of its own](one-domain-record-follows-durable.md).
