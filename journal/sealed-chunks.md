# One owner for a node's bytes

**Problem.** A chunk was a struct that anyone could fill in, with a hidden flag for "verified". Both the burst and the drain compressed, and a rule with three inputs chose between them.
Memory was counted in four fields of the pool, and scratch in a global that nothing counted.

## Sealed
Only package `bundle` can make a `Sealed`: by hashing a snapshot's chunk, by packing and checking one, or by verifying bytes against their proof. Files, copies in memory, pushes and the drain take nothing else.
A buffer is pinned while any sealed chunk lies in it. What is left there afterwards is only bytes, which a reader copies out and seals again. So a restore may still unpack them where they lie, and a node with a disk keeps to one buffer.

## Compressing in one place
| Option | Why not |
|---|---|
| Choose for each checkpoint, as in [compress-first.md](compress-first.md) | The drain must then compress at the store's pace, which cost 2.0% against 0.4. A diskless node's memory also doubled with the choice. |
| Only in the drain | A diskless node needs packed copies. |
| **Always in the burst** | Chosen. Noise is refused at 13 GB/s. |

The earlier entry found raw copies a third cheaper on loopback, so that is where this should lose. `kedge bench job kedge --nodes 4 --ranks-per-node 7 --size 64MB --without-avx512`,
three runs of each on a quiet 32-core AMD EPYC VM, gave slowdowns of 226-304 ms for 0.4.0 and 276-308 now. Time to saved was 0.49-0.61 s and 0.70-0.85, but a save now also waits for the node's own disk.
Data that only zstd shrinks was not measured, and now pays for that at every checkpoint.

A repair from the store used to decode each chunk and compress it again. It now keeps the store's bytes. A raw chunk on an older release's disk is drained raw.

## Grant
Each buffer, segment, promise and piece of scratch holds a `Grant` of one ledger, and the pool's figures are sums of that. Two things are short of the ideal:

- Scratch is counted but never refused, since work that holds one room often needs a second. Package `need` bounds the workers, reads and window instead. Scratch beyond that model comes out of the cap.
- The Go heap, which has the connections' records, gets a fixed allowance. With no disk it took 20 to 30 MiB.
