# agent-gets-rank-killed

Script: `agent-gets-rank-killed`. It was a known issue, which a model that tested the known issues reproduced.

**How it showed.** A rank grew slowly after a save, within its memory limit, and the kernel killed it. The agent still held the snapshot's
buffer, which a sound disk of 25 MB/s had yet to take.

**Cause.** Near the limit the agent gave up idle buffers and open checkpoints, but never the buffer of a saved one. It cannot: that
buffer is one of the checkpoint's two domains. The mistake was made earlier, when the checkpoint was called saved on the strength of memory that the job might want.

**Fix.** A node does not list a bundle of over 32 MiB until it has left the buffer. Until then the checkpoint is open, and is skipped if the ranks need
the memory. That needs no other node. The node lists the bundle sooner in two cases:

- Its disk is sick, full or [too slow](slow-disk-holds-save.md), so that waiting would stop all saving.
- Peers can [take the copy over](squeeze-leaves-one-copy.md), and the job has at least the bundle's size left. With less, the next snapshot
  would have had to wait for the disk anyway, so the wait costs no checkpoint.

**Tests.** The script, and `TestALargeCopyThatNobodyCanTakeOverCountsOnlyOnTheDisk`. The script's rank also lives if it does not wait for the save,
if both nodes are in one rack, and if it grows as fast as it can, on two nodes or on four.

**Cost.** On one or two nodes, on a node that is alone in one of two racks, and on a node that is short of memory, a save waits for two writes to the disk and not for one.

**Attempts that failed.**

- The first fix dropped the copy as soon as one partner had synced it, and left the rest to repair. That passed the script, but one node's death then lost a saved checkpoint.
- The second only handed the copy over. It needed a third node, and lost the race against a rank that took memory at full speed.

**Not tried.** Freeing the chunks that are written gives memory back at the disk's pace, which is the one that is too slow. Stopping the ranks until the disk has the
copy would leave them stopped if the agent died. Waiting for the disk on every node would close the second case, but let one slow disk among a thousand delay every save.

**What was left.** In the two cases above a rank could still be killed. [Lent copies](sick-node-gets-rank-killed.md) close both, unless the copy is small beside the job's memory.
