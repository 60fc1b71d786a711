# Doing without a sick disk

**Problem.** One frozen file system stopped a whole job saving, since that node's buffers stayed pinned by writes that never ended.
A disk at 5 MB/s cost 11 of 20 checkpoints. A restore read 64 MiB from a disk at 1 MB/s for 67 s while a partner had the bytes.
A partner also threw away any copy that took over two minutes, however steadily it came.

## Saving
A copy is on the disk, or else in memory of its own. A sick disk makes its node diskless for a while, so it needed no third state.

- **What counts as sick.** Latency alone does not do: 128 cores keep 768 MB in flight, which a sound spinning disk takes 5 s over.
  A disk is sick if it fails, or if a call has waited 5 s *and* under 16 MB/s got through meanwhile. A full disk is not sick.
- **Another node's copy** fails, and its next try goes to memory.
- **The node's own copy** leaves the disk only once the checkpoint is saved. If it left at once, a cluster whose disks are all slow would never sync anything.
  Each own copy tries the disk again, so it is also the probe that ends the trouble. With no memory to spare, a second partner takes it, as before.
- A write that is given up may end much later, with whatever its buffer holds by then. That is harmless, since its file is never listed.
  A read that is given up keeps its room until it ends.

Counting the writes in flight for the whole disk was a mistake that review found: a sender that froze within its chunks held every turn. Each file has its own.
With no bound for the whole disk, the pushes of the first 5 s of a hang then took 800 MiB, so there is that too.

A node with a sick disk, no spare memory and no third domain kept both of its buffers, and so could not restore. It now gives up such a copy once the store has it.
Until then it skips checkpoints, which is what gets a node replaced.

## Restoring
To give up on a slow disk and ask the partner would thrash in a cold restart, when every disk is slow. So the two race. Holders join
once one read has taken 0.5 s, the store after 3 s, and what neither has is asked of the disk again with full patience. The case above takes 1 s.

## Deadlines
A holder gives up a copy only when no byte has come for `--attempt-deadline`. A sender gives up a connection only when its kernel has delivered nothing for 9 s.
