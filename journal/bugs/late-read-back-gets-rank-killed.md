# A pin of a durable checkpoint gets a diskless job killed for memory, though the store is healthy

Script: `test/privileged/diskless/late-read-back-gets-rank-killed.sh`.

**Found by** a model that tested a fix.

The class is CRASH. The trigger is plain: diskless nodes, a pin, a store that needs seconds to read a shard, and a model that takes work space.

Promise 7 says that an agent gives memory back as the job nears its limit. The limits now except "such a last copy before its check", so the manual allows this. But that exception came with the fix, and release 0.5.0 ran this job.

The operator pins the job's durable checkpoint of 256 MiB. The store is idle, and gives 30 MB/s. The rank takes work space at 100 MiB a second, and the kernel kills it. Without the pin it goes on. At the brief's scale, a read-back takes half an hour.

The cause is that the read-back begins only when `askToDrop` in internal/node/holdings/lent.go reports the copy as in the way, and the node is then already near its limit. The test diskless-squeeze-passes-gate cannot show this, since its ranks fit beside the last copy.

It is a regression, from dbd0c9ff and 9e45e7ed.

A small fix is to read a pin back on diskless nodes as soon as it is durable and the store is idle, and to let a node drop an unproven copy unasked if it comes still nearer to its limit.

Either half of that brings back [the loss](diskless-squeeze-passes-gate.md) of a pin whose file rots after the read, so neither was built.

**Fix.** The duty of keeping the last copy moves. Once a node reports that copy as in the way, the leader *bequeaths* the other holder's. That node marks its own as *inherited*, and then drops it only when told. The leader has the first copy dropped once it has heard so. This takes two round trips, and no read of the store.

- An inherited copy has no heir itself, and its mark is on the node. So neither a new leader nor a late order can make two drops cross.
- A node whose ranks have taken half of what the last snapshot left inherits nothing. Where all ranks grow alike, the slowest node would otherwise be left with two last copies, though it had room for only one.
- A node asks only once it has no other copy to give up.

**What no fix can cover.** If the ranks grow on both holders, either the last copy goes before the store's is read, or a rank is killed. Kedge keeps the copy, since a killed rank costs only time.

**Cost.** An inherited copy waits for a look at the store even after its checkpoint is unpinned. The read-back begins later than before, by the time that the ranks need to grow into the other copies' memory.
