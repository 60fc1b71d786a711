# A small copy in memory gets a rank killed

Script: `small-copy-gets-rank-killed`. It **is open**. It is what the fix for [sick-node-gets-rank-killed](sick-node-gets-rank-killed.md) had left, and a model that fixed the agent wrote the script.

**How it shows.** One of two nodes has a hung disk, and the store is slow. A saved checkpoint counts on a copy in that node's memory. The rank grows into the last 32nd of its limit, and the kernel kills it. The checkpoint survives.

**Why it is not fixed.** Once the checkpoint is saved, the copy has nowhere to go in time. Keeping it breaks promise 7, and dropping it leaves a saved checkpoint in one domain, which breaks promise 1. So only the save can choose,
and at that moment this job looks like one that will never grow. Not counting the copy would hold every such job's saves until the slow store has them, which `slow-disk-holds-save`,
`late-rank-loses-pin` and `lone-sick-node-restore` forbid. A smaller share, or lending only under a cgroup's limit, would move the failure and not end it.
