# A pin of a durable checkpoint gets a diskless job killed for memory, though the store is healthy

Script: `test/privileged/diskless/late-read-back-gets-rank-killed.sh`.

**Found by** a model that tested a fix.

The class is CRASH. The trigger is plain: diskless nodes, a pin, a store that needs seconds to read a shard, and a model that takes work space.

Promise 7 says that an agent gives memory back as the job nears its limit. The limits now except "such a last copy before its check", so the manual allows this. But that exception came with the fix, and release 0.5.0 ran this job.

The operator pins the job's durable checkpoint of 256 MiB. The store is idle, and gives 30 MB/s. The rank takes work space at 100 MiB a second, and the kernel kills it. Without the pin it goes on. At the brief's scale, a read-back takes half an hour.

The cause is that the read-back begins only when `askToDrop` in internal/node/holdings/lent.go reports the copy as in the way, and the node is then already near its limit. The test diskless-squeeze-passes-gate cannot show this, since its rank now waits up to 30 s for the agent before each step of its growth.

It is a regression, from dbd0c9ff and 9e45e7ed.

A small fix is to read a pin back on diskless nodes as soon as it is durable and the store is idle, and to let a node drop an unproven copy unasked if it comes still nearer to its limit.

**Fix.** None has been tried yet, and the script is expected to fail.
