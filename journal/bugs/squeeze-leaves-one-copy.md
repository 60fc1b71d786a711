# squeeze-leaves-one-copy

Scripts: `squeeze-leaves-one-copy` and `squeeze-hands-over`. A model that checked the fixes to the node's data path found it.
No release had it.

**How it showed.** After a save, a job grew until 45 MiB of its limit were left, and stayed there, so no rank was in danger. The partner died,
and the saved checkpoint was lost.

**Cause.** The first fix for [agent-gets-rank-killed](agent-gets-rank-killed.md) dropped the node's unwritten copy once a partner had synced one.
The bundle was then in one domain until a repair had written all of it to a disk, at worst the same slow one. Ranks tend to grow together, so that
could befall every bundle of a checkpoint at once.

**Fix.** The node treats the copy like one that its disk has failed. It sends it to a further domain, or to a neighbor if there is none, and drops
its own only when the others are in enough domains without it, one of them synced. That takes time, so it begins before the last margin: when under an
eighth of the limit is left, and the job has taken half of what the snapshot left it. A job that merely stays near its limit sends nothing more.
The leader names neighbors to every node of a job that has no domain to spare.

**Tests.** The scripts, `TestACopyIsGivenUpForMemoryOnlyOnceAnotherDomainStandsIn`, `TestACopyThatNobodyCanTakeOverStaysUntilItIsStored` and
`TestOnlyAJobThatGrowsNearItsLimitSqueezesThePool`. They replace a test that demanded the drop.

**Cost.** Such a bundle crosses the network twice. Where nobody can take it over, the kernel can kill a rank, as in release 0.3.0.
