# The leader's catalog grew with the nodes times `--keep`

Script: `catalog-grows-with-keep.sh`. A model found it.

**How it shows.** Each kept checkpoint adds 2.3 KB for each node to the peak, garbage included. A leader of 8,192 nodes peaked at 350 to 367 MB with the default `--keep`, and promise 7 allows 402 on a node with no state.
By arithmetic, a few more kept checkpoints use that up, and a thousand take gigabytes. The script projects from 256 nodes.

**Cause.** The leader holds each record three times, since it is a voter and a keeper too, and also a message for each copy and three maps by bundle. [Sharing](../a-leaders-memory.md) removed only the ranks and the holders' names.

**A way to fix it.** A bundle's ID and root are 40 random bytes, which alone come to 328 MB at both limits. So no packing is enough: the records of old checkpoints must leave the leader's memory, and be read when they are needed.

**Weighed again, and not built.** The script allows under 1 MB for 78 more checkpoints of 256 nodes, so no partial saving passes it. About 55 files read a record's bundles as plain memory. They include retention, the gate before a copy goes, and the choice of a restore, and the leader's logic does no I/O.
Each would need a state of "not read yet", and one that took that for "no bundles" would call a checkpoint whole or delete its copies. That risks a loss to cure an excess of memory, so it needs a design of its own, with a summary of each old record that those rules can go by.

**What was tried.** A heap profile of the script's larger leader had 36 MB in use. Of that, 6.5 MB was the records that it kept as a node, 4.1 MB the voter's catalog, and 3.4 MB its own records. So nodes now keep their records encoded. In three alternating runs on a loaded machine, the peak's growth fell from 58, 56 and 60 MB to 45, 46 and 44. The script allows 1. Either catalog alone takes over three times that, so sharing one between voter and leader was not tried.

**Fix.** The leader keeps [only a summary](../summaries.md) of an old checkpoint that has left the nodes, and the records that remain count against a cap.

**Tests.** The script now measures durable checkpoints, since those on the nodes are bounded by the cap and not made smaller. A peak varies by several MB from run to run, so it can no longer be projected 400-fold. `TestAThousandDurableCheckpointsOfTheLargestJobTakeLittleMemory` does that with the live heap. Both fail with the summaries turned off.
