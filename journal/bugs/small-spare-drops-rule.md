# One small disk cost the checkpoints that waited for the store

**Found by** a model that tested the core under load and faults.

**How it showed.** Three checkpoints that the rule names were waiting on the nodes. An idle spare with a small disk joined, and
all three were deleted without a word.

**Cause.** The number that may wait was worked out afresh at each step, from the smallest cap of any node, and it was zero after
any skip for want of disk.

**Fix.** Only nodes that hold copies count, and the number never falls below those that wait already. It is lowered, by one, only
if the job cannot save and the store stands still. An event tells of each checkpoint that the rule loses.

**Tests.** The script.

**Cost.** While the store is slow and the disks are full, new checkpoints are skipped where owed ones used to be deleted.
