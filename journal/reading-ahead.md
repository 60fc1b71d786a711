# Reading ahead

A real model sets up for 130 to 1,000 s before it restores, and meanwhile the links and the store are idle. The goal: if the start-up outlasts the transfer, a restore on new nodes takes no longer than one from a node's own memory.

`test/measure/read-ahead.sh` times the slowest rank's `kedge_restore`. The state is 512 MiB and packs to half. Four nodes share a link of 800 Mbit/s, which takes 2.7 s over it, and the store takes 5.4 s, with 20 ms for each operation. The start-up is 10 s unless the row says otherwise. Each figure is the median of three runs in seconds, with the worst in brackets, on a quiet 32-core machine that ran the cases side by side.

| The job resumes | 0.4.0 | One order at the launch | Now |
|---|---|---|---|
| from its nodes' own memory | | 0.13 (0.15) | 0.11 (0.12) |
| on a spare | 0.07 (0.07) | 0.11 (0.14) | 0.13 (0.17) |
| on two, in place of a rack | 0.07 (0.12) | 0.13 (0.16) | 0.11 (0.12) |
| on a diskless spare | 0.07 (0.07) | 0.10 (0.10) | 0.14 (0.16) |
| from a directory | 5.80 (5.82) | 0.18 (0.18) | 0.12 (0.14) |
| from a directory, diskless | 5.80 (5.81) | 0.16 (0.17) | 0.14 (0.16) |
| from a directory, after 2 s | 5.80 (5.81) | 3.54 (3.58) | 3.53 (3.54) |
| from a directory, on 12 ranks and not 8 | 5.92 (5.94) | 5.88 (5.89) | 0.42 (0.42) |
| likewise, after 2 s | 5.91 (5.92) | 5.88 (5.90) | 3.61 (3.62) |
| from MinIO, behind the link | | 0.07 (0.73) | 0.07 (0.18) |
| from the same nodes' disks | | 0.12 (0.15) | 0.13 (0.18) |
| after a hand-over | | 0.70 (0.78) | 0.75 (0.80) |
| likewise, on 12 ranks | | 0.75 (0.85) | 0.82 (0.83) |

The last two columns were timed in turns. The first comes from a second series, in which today's spare took 0.10 s. Why that is more than in 0.4.0 is not known.

Two cases miss the goal. Another number of ranks takes 0.4 s, probably because its cells are gathered into fresh memory. The same from a node's own memory was not timed on a quiet machine. Under a load of up to 280 it took 0.22, 0.29 and 0.49 s, beside 0.50, 0.86 and 1.85 s from the store, so the gathering may not be all of it. After a hand-over, only the store can confirm the new run, and repairs share the link. With 20 s of start-up that takes 0.44 s (0.48), and with a store of 1 ms too, 0.12 s (0.33).

## What one order at the launch left open

| Gap | Now |
|---|---|
| The restore fetched the index again. For that it queued for a turn at the store, though all its bytes were here. Four nodes hide this, but thousands take their turns one after another. | The node keeps the index until its ranks have called for a checkpoint. A test deletes the store's file before the restore. |
| The guess was made once. It died with its leader, missed a save that was still ending, and went on beside a restore of another checkpoint. | The leader keeps the order, and reads whatever a restore would choose now. The launcher tells each new leader. |
| Shards came one by one, so small ones had one request under way. | At least four come at once, and up to 32 small ones. This gain was not measured by itself. |
| With too little memory, each shard evicted the one before. | Reading ahead takes only memory that the pool could do without, and skips what does not fit. |
| A new node looked at its memory as seldom as if it had one rank, while all of them allocated. | It counts the ranks that are coming, and lets go when it is squeezed. |
| Agents that the user had started, and runs of another size, read nothing. | Both do. |

## Choices

**Raw, in the rank's own buffer.** A node's own copy is packed, and goes through a window. The first idea was to match that. But the raw shard is already as fast, needs the same buffer, and can be finished in place if the ranks come early.

**A rank that comes early waits for a shard that is on its way,** and then verifies it. To take the shard over would drop the chunks in flight, and hash the empty ones while the link idles. The wait costs one shard's hash and copy. With 2 s of start-up the job resumes 5.5 s after its launch, against the store's 5.4, so nothing is read twice.

**Another number of ranks.** Which cells a rank wants is known only once it runs. One node fetches each bundle from the store, as the restore would have had it do, so that part is never wasted. Each node then reads the shards of the saved ranks that had the same share of the job. A program that divides its arrays in another order loses only that second step. When the ranks say what they want, the guessing ends, and chunks of it that are in flight are lost.

**A watched program** needs its files in order to start, so there is nothing to overlap, and it was not timed.

## A hand-over misses its bound on slow links

The job should stand still for at most 3 s more than the longer of its relaunch and 1.5 times the link's time.

| Link | Start-up | A store operation | Stood still | Bound |
|---|---|---|---|---|
| 0.5 s | 10 s | 1 ms | 11.2 (11.3) | 13 |
| 2.7 s | 2 s | 1 ms | 6.3 (6.6) | 7 |
| 2.7 s | 20 s | 1 ms | 23.5 (23.8) | 23 |
| 2.7 s | 2 s | 20 ms | 9.5 (9.9) | 7 |
| 2.7 s | 20 s | 20 ms | 26.6 (26.9) | 23 |

The state crosses a link twice: to the old node's partner, and then to the new node. Only the second overlaps the start-up. The change of epoch adds 0.8 s, or nearly 4 s on the slower store. To hide the first crossing, the new model would have to start before the old allocation has given the job up, which is not built. [A later trace](standing-still.md) has the timeline.

## Tests

`agent/ahead_test.go` counts bytes by source, and `coordinator/ahead_test.go` follows the guess and the slots of 2,000 nodes. The fault suite has `read-ahead` and `read-ahead-reshard`, and a third of the simulation's seeds read ahead.
