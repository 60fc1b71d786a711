# A repaired checkpoint is lost with one domain, because an emptied disk never gets its commit records back

Script: `test/privileged/copies/emptied-disk-lacks-record.sh`.

A model found it. The class is LOSS, and the trigger is an ordinary fault: a cleaner empties one node's `--dir`, and another node is lost after the repair.
Kedge promises that a saved checkpoint has a replicated record and survives the loss of any one domain, and that pins survive (promises 1 and 4).
After the cleaner, Kedge copies every bundle back, `kedge list` shows no shortage, and `kedge verify` gives 0. The other node is then lost. The next allocation has every shard on the repaired node, but resumes from step 10 and not 30, and lists the pin as lost.
The cause is in internal/control/cluster/records.go. A record counts as synced for the rest of the process once it has been written. Only bundles are probed (internal/node/holdings/probe.go), so a record file that has gone is neither noticed nor written again. By the code, the same holds for the notices and the disk's ID. On a larger cluster, the cleaner has to reach each keeper in turn, at any pace.

**Fix.** A node reads its records, its notices and its disk's ID back every 10 s, and whenever it is told to check or fetch a copy. It writes again any that is gone or damaged.

**Cost.** A few small reads every 10 s.
