# A pin of a durable checkpoint gets a diskless job killed for memory, though the store is healthy

Script: `test/privileged/diskless/late-read-back-gets-rank-killed.sh`.

**Found by** a model that tested a fix.

The class is CRASH. The trigger is plain: diskless nodes, a pin, a store that needs seconds to read a shard, and a model that takes work space.

Promise 7 says that an agent gives memory back as the job nears its limit. The limits now except "such a last copy before its check", so the manual allows this. But that exception came with the fix, and release 0.5.0 ran this job.

The operator pins the job's durable checkpoint of 256 MiB. The store is idle, and gives 30 MB/s. The rank takes work space at 100 MiB a second, and the kernel kills it. Without the pin it goes on. At the brief's scale, a read-back takes half an hour.

The cause is that the read-back begins only when `askToDrop` in internal/node/holdings/lent.go reports the copy as in the way, and the node is then already near its limit. The test diskless-squeeze-passes-gate cannot show this, since its ranks fit beside the last copy.

It is a regression, from dbd0c9ff and 9e45e7ed.

A small fix is to read a pin back on diskless nodes as soon as it is durable and the store is idle, and to let a node drop an unproven copy unasked if it comes still nearer to its limit.

**Fix.** None was built, and the script is expected to fail. Either half of that suggestion brings back [the loss](diskless-squeeze-passes-gate.md) of a pin whose file rots after the read. A killed rank costs only time, so the fix that caused this stays. What is left to try is to move the duty of keeping the last copy to a holder that has the memory, as the second node does here. The leader would have to withdraw that node's leave to drop it, and hear that, before the first may drop its own.
