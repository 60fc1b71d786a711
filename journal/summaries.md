# Summaries of old records

**The problem.** A record has a bundle for each node, and each adds 1.2 to 2.3 KB to the leader's peak. With 8,192 nodes and a thousand kept checkpoints, that is over 10 GB, where promise 7 allows 384 MiB and a quarter of the node's state. [Packing](bugs/catalog-grows-with-keep.md) only lowers the slope.

## The rule

A checkpoint that is durable, is older than the newest durable one, and has left the nodes, keeps only a summary in the catalog. That is its record without the bundles and the atlas, with their count, their size and a hash of them. It is enough to list it, pin it and apply retention to it.
One function, `Summarizer.needed`, says when the whole record must be at hand, and serves both directions. That is when a restore could take it, the store has a flaw in it, a node has a copy that names its call, or a command asks for it. The leader then reads the manifest, checks it against the hash, and logs it for the other voters.

The newest 4,096 bundles of such checkpoints stay at hand. So a job of 40 nodes and 100 checkpoints never has a summary, and one of 2,048 nodes has them from its fifth or so.

## Options

| Option | What came of it |
|---|---|
| A second list, of a type with no bundles | No code could take a summary for an empty record. But every rule that finds a checkpoint by its ID would take it for one that is gone, and the log would give its directory a tombstone. That mistake deletes, and the other mostly does not. Not built. |
| Take the bundles out of the type `Record` in the catalog | That is the safe form of the same idea. About 85 places read them, in every package of the leader, and the record is also the stored format. Not built. |
| **A marked record in the same list** | Chosen. Most loops over bundles ask about the nodes' copies, and for a checkpoint with none, no bundles is the right answer. |

Three things stand in for the type. Encoding a summary, or asking the store which of its files are missing, panics. Summarizing puts a new `Checkpoint` in the list, so a task that is under way keeps its bundles, as it does when a checkpoint is collected. And the simulation runs its seeds a second time with every possible summary made.

That found one bug at once, in more than 20 of the first 300 seeds: when a summary went, the nodes that had copies of its call were not given new orders. After the fix, 1,000 seeds pass.

## Looks, the patrol and `kedge verify`

A look reads the manifest inside its own job, and so changes nothing in the catalog. The patrol takes one file of each checkpoint in turn. For summaries that would have been 16 manifests a second, of 0.8 MB each at 8,192 nodes, so it takes 32 files of one summary at a time. `kedge verify` expands one checkpoint after another.

## The cap

The records of the checkpoints on the nodes may have 40,960 bundles, which is five checkpoints of 8,192 nodes, and more for each GB of a node's state. With the 39 GB of a real job, that is over two million. Beyond it, the nodes give up their oldest durable copies. Then plain calls are skipped, and required ones wait.
That lasts only while a drain can make room. A first plan also drained old checkpoints for their room, until we saw that the newest one's drain always lets the next call through. A run that is stopping is never held up.

## Numbers

`kedge bench control --nodes 256 --keep N --durable --pause 1ms`, one run each, on a busy machine. The leader's peak is in MB.

| Durable checkpoints | 30 | 130 |
|---|---|---|
| No summaries | 263 | 257 |
| Summaries alone | 241 | 301 |
| Small buffers alone | 76 | 108 |
| Both | 78 | 80 |

The first two rows were a surprise. No emulated checkpoint had ever become durable, so no benchmark had seen the leader look at one. It reads the last eight bytes of 64 files at a time, and each read took a block of 2 MiB. Short reads now take 128 KiB.

A summary still has a byte for each node. By the live heap of a leader that loads manifests of 2,048 bundles, a thousand checkpoints of 8,192 nodes come to 16 MB in each of the leader's two catalogs. That is a projection, and was not run.

## Cost

A rollback to an old checkpoint takes one more read. If both copies of a summarized checkpoint's manifest are lost, the leader can no longer write them again, and the checkpoint is lost. Damaged checkpoints keep their whole records, and do not count against the cap. In an outage, durable copies cannot leave the nodes, so the records can come to twice the cap.
