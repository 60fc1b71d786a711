# Very many regions took an agent past its memory bound

Script: `agent-memory-regions`. A model that tested the limits that the manual admitted found it.

**How it showed.** With 8 ranks of 65,536 arrays each, an agent took 1,300 to 1,550 MiB, where promise 7 allows 600.

**Cause.** Each copy of a partner's bundle had its own list of regions on the heap, of 75 MB. The whole index, of 50 MB, was also built in memory each
time that it was hashed, sent, written or drained. The collector lets the heap grow to twice what is live.

**Fix.** Decoded indexes share a rank's list of regions, which is looked up by the SHA-256 of its bytes and freed with the last index that uses it. An index is hashed, sent,
received and written in pieces. The agent keeps a hash of a rank's raw table, and no longer a copy. No format changes.

The script's agent now peaks at 420 MiB. With other names on each rank, and three times as long a run, it peaks at 580 MiB.

**Tests.** The script, and `TestIndexesShareTheRegionsThatAreTheSame`.

**An attempt that fell short.** Decoding each list and then looking for its equal made 75 MB of garbage for each checkpoint, and the longer run took 598 MiB.
A memory limit for Go's collector was not tried: a leader whose heap outgrew it would take the ranks' cores.

**What is left.** The agent needs about 600 bytes for each region on its node, for its own list and its partner's. So it is past its bound with over half a million
regions and little state, which was [closed later](million-regions-memory.md). Ranks whose lists change at every checkpoint, as files of changing sizes do, share nothing.
