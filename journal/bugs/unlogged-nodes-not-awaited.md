# A restore did not wait for nodes that the store log had missed

Script: `unlogged-nodes-not-awaited`. A model that tested the leader saw it by reading, and another made it repeat.

**How it showed.** Two nodes joined while the store was read-only, and the job saved step 20 on them. After a power cut they came back ten seconds after the others, and the restore had taken step 10.

**Cause.** A new epoch waits for the nodes in the store log's roster. Saves go on while that is out of date.

**Fix.** A commit record names the members that the log lacks. An epoch that adopts it waits for those as it does for an earlier allocation's, unless no restore could choose it.

**Test.** The script.

**An idea that was dropped.** Always waiting for as many nodes as `--nodes` says would also wait for those that Slurm has removed, and would miss a node that was added by hand.

**Cost.** A new field in records, which earlier releases ignore. A node that left for good before that checkpoint or a later one was durable is awaited once more.

**When no logged node has the record.** A model that tested the fix showed this with `unlogged-nodes-alone-have-record`: the nodes in the log's roster were down at the save, or have lost their disks.
The log now says whether its roster has yet to reach `--nodes`. If so, the next epoch waits for that many. A roster that was once full and has lost nodes since causes no wait.
The first version judged that afresh at every join, so a node that came back made later epochs wait for a dead one. A model that tested the fix showed it with `once-full-roster-waits`.
The tests are the script and `TestANewEpochWaitsForAnnouncedNodesOnlyIfTheLogMayHaveMissedThem`. It costs one field, and one `--restore-wait` in each new epoch while a node that `--nodes` counts has never started.

**What remained in 0.4.0,** as `added-nodes-alone-have-record`. The late nodes may be ones that `--nodes` does not count, or that the roster had dropped after a long absence.
Suppose that b0 went down before they joined. The store, b0's disk and the two empty disks are then the same as if they had never come, so no restore can tell the two histories apart.
One way out is to wait for the whole `--restore-wait` in every new epoch, which promise 4 rules out for nodes that Slurm has removed. The other is to call nothing saved until logged nodes in two domains have its record.
That would stop a job from saving on a replacement rack while the store is away, which takes two faults where this bug takes four. Neither was built.

**Fix.** [A quorum of disks](../quorum-of-disks.md) has replaced the record's list.
