# A small copy in memory gets a rank killed

Script: `small-copy-gets-rank-killed`. It is what the fix for [sick-node-gets-rank-killed](sick-node-gets-rank-killed.md) had left, and a model that fixed the agent wrote the script.

**How it shows.** One of two nodes has a hung disk, and the store is slow. A saved checkpoint counts on a copy in that node's memory. The rank grows into the last 32nd of its limit, and the kernel kills it. The checkpoint survives.

**Why 0.4.0 did not fix it.** Once the checkpoint is saved, the copy has nowhere to go in time. Keeping it breaks promise 7, and dropping it leaves a saved checkpoint in one domain, which breaks promise 1. So only the save can choose,
and at that moment this job looks like one that will never grow. Not counting the copy would hold every such job's saves until the slow store has them, which `slow-disk-holds-save`,
`late-rank-loses-pin` and `lone-sick-node-restore` forbid. A smaller share, or lending only under a cgroup's limit, would move the failure and not end it.

**Fix.** On a node with a disk, every copy in memory is lent, whatever its size. A fault may cost time, and a killed rank costs more. That deleted the share of the limit,
the rule for when a node lists its own copy, the hand-over after a save, and the unpacking of a stuck copy for a restore. The simulation now lends in every world.

Two things had to be added. A node tried a failed disk again only after the save, which may now wait for that disk.
And the scenario `full-disks` stood still once. Partners' lent copies could use up the hedges, so the save waited for a partner that was never asked. They no longer do.

**Cost.** Three agents shared one virtual disk, on a machine with a load average near 90. These are the medians of 11 saves of noise, in ms from the call until saved, from three alternating runs:

| State of a node | Before | After |
|---|---|---|
| 1 MiB | 16, 17, 23 | 16, 18, 20 |
| 16 MiB | 54, 100, 117 | 49, 295, 67 |
| 128 MiB | 220, 254, 238 | 271, 256, 247 |

That is about 8% at 128 MiB, and within the noise below it. Where each node's own disk is the bottleneck, it should be up to twice as long, as for large copies. That was not measured.
Two nodes with one sick disk now save only as fast as the store drains.

**Tests that changed.** Five scripts waited for a save beside a sick disk and a store that hardly moved, which no agent can now grant.
`slow-disk-holds-save`, `lone-sick-node-restore` and `late-rank-loses-pin` have a faster store. `agent-memory-slow-disk` frees the disk once its ranks have ended.
This bug's own rank grows whether or not it was saved. The Go tests whose mock leader counted a copy in memory now announce the save after the stand-in has its copy.
