# The leader's catalog grows with the nodes times `--keep`

Script: `catalog-grows-with-keep.sh`. A model found it. It is open.

**How it shows.** Each kept checkpoint adds 2.8 KB for each node to the peak, garbage included. A leader of 8,192 nodes peaks at 350 to 367 MB with the default `--keep`, and promise 7 allows 402 on a node with no state.
By arithmetic, a few more kept checkpoints use that up, and a thousand take gigabytes. The script projects from 256 nodes.

**Cause.** The leader holds each record twice, once as a voter, and also a message for each copy and three maps by bundle. [Sharing](../a-leaders-memory.md) removed only the ranks and the holders' names.

**A way to fix it.** A bundle's ID and root are 40 random bytes, which alone come to 328 MB at both limits. So no packing is enough: the records of old checkpoints must leave the leader's memory, and be read when they are needed.
