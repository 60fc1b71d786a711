# The kernel killed ranks for a copy that a saved checkpoint counted on

Scripts: `sick-node-gets-rank-killed`, `sick-partner-gets-rank-killed` and `rank-killed-just-after-save`. They are what the fix for
[agent-gets-rank-killed](agent-gets-rank-killed.md) had left. A model that tested the known issues wrote the first, and one that fixed the agent the others.

**How it showed.** After a save, a rank grew within its memory limit and was killed. The agent held a copy in memory: its own or a partner's beside a hung disk,
or its own while a hand-over was slower than the rank.

**Cause.** That copy was one of the checkpoint's two domains, so the agent could not give it up. Whether a job will want the memory cannot be known at the save.

**Fix.** On a node with a disk, a copy in memory of over 32 MiB and over a 32nd of the memory limit is *lent*. The leader uses it as a source and never counts it, so the agent drops it
whenever the job needs the memory. The save then needs a second copy that does count:

1. The node's own disk takes it, as a rule.
2. A further partner or a neighbor takes it if that disk is sick, if memory runs short, or if the disk takes three times as long as the first partner. So one slow disk holds a save up only for a bounded time.
3. With no such peer, the node says that the bundle is stranded, and the leader saves the checkpoint [through the store](../one-domain.md). If a disk takes the copy first after all, it is saved in the usual way.

**Tests.** The scripts, `steer/lent_test.go`, and two tests in `coordinator/viastore_test.go`. The fault scenarios on sick, slow and full disks also passed with a build in which every copy is lent.
The first script waited for a save while its store took 100 KB/s, which no agent can grant and still give the memory back. Its store now takes 20 MB/s, and the old code still fails it.
A model that checked that change found it less strict, and wrote `sick-node-grows-before-drain`, which keeps the slow store and has the rank grow whether or not the checkpoint is saved.
`squeeze-hands-over` had come to pass by waiting for the disk, and now checks that the copy was given up before that.
The first version did not tell idle nodes to keep the record once a disk had taken a stranded copy, so the save still waited for the store. `stranded-save-waits-for-store` shows that.
Nor did anything write a partner's lent copy to a disk that had come back. A model that tested the fix showed that with `lent-guest-never-reaches-disk`, and the leader now has the partner try.
That try first kept the whole copy in memory while one chunk waited for the disk, so readers of a lent copy now get a chunk of their own.
A new leader does not know that a commit was stranded, and leaves it to the store.

**Cost.** Where the disks are the bottleneck, a save of large state takes up to twice as long, and about four times as long beside a slow disk. The pause is the same.
A sick node with no stand-in saves a drain later than before, and not at all while the store is down too. Reports have two new fields, and a leader of an earlier release would count a lent copy.

**What is left.** A smaller copy counts as before, so a job that grows into the last 32nd of its limit can be killed for it. That was closed later, as [small-copy-gets-rank-killed](small-copy-gets-rank-killed.md).
Lending every copy would close it. But a node with ample memory and a sick disk would then save nothing ahead of a slow store, which `slow-disk-holds-save`,
`late-rank-loses-pin` and `lone-sick-node-restore` demand.
