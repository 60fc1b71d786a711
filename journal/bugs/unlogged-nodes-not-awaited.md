# A restore did not wait for nodes that the store log had missed

Script: `core/unlogged-nodes-not-awaited`. A model that tested the leader saw it by reading, and another made it repeat.

**How it showed.** Two nodes joined while the store was read-only, and the job saved step 20 on them. After a power cut they came back ten seconds after the others, and the restore had taken step 10.

**Cause.** A new epoch waits for the nodes in the store log's roster. Saves go on while that is out of date.

**Fix.** A commit record names the members that the log lacks. An epoch that adopts it waits for those as it does for an earlier allocation's, unless no restore could choose it.

**Test.** The script.

**An idea that was dropped.** Always waiting for as many nodes as `--nodes` says would also wait for those that Slurm has removed, and would miss a node that was added by hand.

**Cost.** A new field in records, which earlier releases ignore. A node that left for good before that checkpoint or a later one was durable is awaited once more.

**What remains.** If none of the nodes in the log's roster has the record, as when they were down at the save or have lost their disks, nothing tells of the others.
That is open, as `core/unlogged-nodes-alone-have-record`, which a model that tested the fix wrote.
