# agent-gets-rank-killed

Script: `known/agent-gets-rank-killed`. It was a known issue, which a model that tested the known issues reproduced.

**How it showed.** A rank grew slowly after a save, within its memory limit, and the kernel killed it. The agent still held the snapshot's
buffer, which a sound disk of 25 MB/s had yet to take.

**Cause.** Near the limit the agent gave up idle buffers and open checkpoints, but never the buffer of a saved one.

**Fix.** When nothing else is left to give, the node drops its own unwritten copy of a saved checkpoint, and logs that. It does so only if the
store has the bundle, or a peer that still answers has synced it, so the drop never loses the checkpoint. The leader sees that a copy is
short, and has it fetched again, straight to a disk. Freeing only the chunks that are written was not tried: that gives memory back at the disk's
pace, which is the one that is too slow.

**Tests.** The script, and `TestOnlyACopyThatIsSafeElsewhereIsGivenUpForMemory`.

**Cost.** Until the repair ends, that bundle is in one domain, and `kedge status` says so. The checkpoints before it are untouched.
