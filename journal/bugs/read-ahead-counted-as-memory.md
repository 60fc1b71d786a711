# A restore counted what it had read ahead as from memory

A model found it in [the run of 1,000 nodes](../a-thousand-nodes-unattended.md). Test: `TestWhatWasReadAheadCountsForWhereItCameFrom`.

**How it showed.** The event of a restore on empty nodes said that 108 of its 200 GB came from memory.

**Cause.** The reading ahead has its own count. The restore then finds those bytes in a buffer.

**Fix.** A node also reports from where it read those bundles ahead, and the leader moves that many bytes from memory to those places. If the ranks wanted less than was read, the store's bytes are taken to be the ones that were used.
