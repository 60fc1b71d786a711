# agent-gets-rank-killed

Script: `known/agent-gets-rank-killed`. It was a known issue, which a model that tested the known issues reproduced. **It is still open** where
no node can take the copy over, as on the script's two nodes, and for a job that grows faster than the network empties the buffer.

**How it showed.** A rank grew slowly after a save, within its memory limit, and the kernel killed it. The agent still held the snapshot's
buffer, which a sound disk of 25 MB/s had yet to take.

**Cause.** Near the limit the agent gave up idle buffers and open checkpoints, but never the buffer of a saved one.

**What is fixed.** The node [hands the copy to another node](squeeze-leaves-one-copy.md), and then frees the buffer. It frees that at once if the
checkpoint is durable. With four nodes, in two racks or in four, the script's rank lives.

**An attempt that failed.** The first fix dropped the copy as soon as one partner had synced it, and left the rest to repair. That passed the
script, but one node's death then lost a saved checkpoint. A rank that is killed starts again from that checkpoint, so it is the lesser harm.
Freeing only the chunks that are written was not tried: that gives memory back at the disk's pace, which is the one that is too slow.
