# A diskless node in 2.65 states

**Problem.** The largest sites leave 2.65 times the state free on a node with no disk. With `--keep 1`, state that packs to half and a slow store, release 0.4.0 took 4.8.
It reserved raw sizes, gave the partner's new copy pages of its own, and kept two copies of the checkpoint in the drain. The last is the leader's to change. This entry is about the node.

## Where the partner's new copy goes
The buffer is one state, and half of it is free once the snapshot is packed. A probe gave the processor time of three ways to use that half, for 512 MiB and one checkpoint.
It ran three times on a 32-core AMD EPYC VM that had huge pages at hand.

| Option | ms | Also |
|---|---|---|
| Punch a hole after each packed chunk, and fault the pages in again | 60-61 | It splits every huge page, and the rank must map the buffer again. |
| Pack to the front of the buffer, and punch out its second half | 27-31 | The rank must map that half again. Without huge pages, new memory costs eight times as much ([huge-pages.md](huge-pages.md)). |
| **Lend the rest of each chunk's place, and copy out after the save** | 15 | Chosen. No page leaves the buffer, so the pause cannot change. |

Only the last was built. A borrowed chunk lies in up to a few pieces. Since copies had to have pieces anyway, a chunk may now also span two segments, which had wasted up to 3% at their ends.
The price is that a rank which writes into Kedge's buffer by mistake, between the seal and the move, can damage its partner's copy as well as its own. Reads still find that.

## Waiting for the room
A receiver could have waited chunk by chunk, as its own packing freed room. Then it would learn only halfway that a copy does not fit, and two half copies could starve each other.
Instead the sender waits for its seal and offers the exact packed size. The receiver answers once its own snapshot is packed, and takes all or nothing.
Packing waits for no peer, so partners cannot deadlock. The price is that sending no longer overlaps the burst.

- A copy that fits in the buffer may be unable to leave it, as beside a pin. A restore would then have no buffer. So the leader lists the holdings that must last, and the node refuses a copy that would not fit outside the buffers with those.
- A hedge borrows nothing, and is taken only if all that the node holds, and its own partner's copy, still fit. A diskless partner is not called slow in its first 3 s.
- A copy that cannot leave the buffer is dropped once the store has it. That is all that the node does for a job which saves through the store.
- Freeing the drain's copy as the store syncs it was not built. A drain can begin just before the next save, so the peak would be the same.

## What each change gained
Two nodes with 512 MiB each, state that packs to half, and a drain of 6.7 intervals. The peak is that of a cgroup which holds only the agent, in states. Each figure is from one run.

| | Peak |
|---|---|
| Release 0.4.0, which does not always pack if it has memory to spare | 5.80 |
| Always packed, counted in packed bytes, and one copy in the drain | 3.11 |
| With the loan | 2.61 |
| The same, with twice the window and a worker more, as first built | 2.64 |

With 2 GiB the peak is 2.56, and with 256 MiB it is 2.67: the heap and scratch take about 45 MiB at any size. Noise took 5.15. Under a limit of 1.25 states the job saved through the store in 1.08.
State that packs only to 0.52 needs 2.7 at 512 MiB, and skips calls under 2.65.

## What it costs
`kedge bench job kedge --nodes 4 --ranks-per-node 7 --diskless --without-avx512 --warm-up 2 --checkpoints 3 -- --keep 1`, on a quiet 32-core AMD EPYC VM, three runs of each in turn.
The later builds had other changes too. The bench's ocean packs to a little over half.

| | Pause, ms | Slowdown, ms | Agents' s a GiB | To saved, s | States |
|---|---|---|---|---|---|
| 312 MB a rank and `--link 156MB/s`, 0.4.0 | 176-194 | 1,053-1,247 | 2.02-2.27 | 1.67-1.85 | 3.77 |
| Now | 177-181 | 1,072-1,188 | 1.79-1.85 | 1.86-2.28 | 2.69 |
| 64 MB a rank on loopback, 0.4.0 | 40-48 | 184-239 | 1.88-2.43 | 0.24-0.29 | 5.2-5.3 |
| Now | 40-47 | **450-462** | 1.65-1.85 | **0.56-0.58** | 2.76 |

A small state pays in time. Each worker has 4 MiB of scratch, so 448 MB get two workers for seven cores. From about 96 MiB a core, and 192 MiB more, every core has one.
Its drain has a small window too, which gave 50 MB/s a node to S3 at 512 MiB on a busy machine. The pages for copies are now stocked at the first seal, when their size is known, which added about 0.4 s to the first checkpoint's slowdown.

## Mistakes
- Idle pages were given up in whole huge pages whenever a copy grew by a chunk. That lost 160 MiB of a stock of 768, to be faulted in again.
- A call just after "saved" found the copies still moving. It was skipped under a limit, and took a second buffer without one. It now waits for the move.
- A restore waited for the move too, while the move gave way to the restore: 9 s for 256 MiB.
- A rank that had taken a second buffer kept it, being its newest, while the copy in its first had no room to leave. A copy may now take that buffer's place.
- A test of the second buffer failed now and then. Two guesses were wrong, since four copies and two buffers happen to add up to the same bytes. A move that ended its own context was being taken for a failure.

The margin under a limit is for ranks to grow into, and is up to 96 MiB in a small cgroup. Where the ranks are seen to be outside the cgroup, it is now 8 MiB and 0.4%.
Where they share it, a state under about 1 GiB needs more than 2.65.

## Small states, and real data
Three misses were left. Each had its own cause.

**256 MiB took 2.67 states.** At its peak, an agent's `smaps` had 14 MiB of heap, 10 of scratch and 12 of send rings, which no model counted. Rings only speed up one free core,
so a node now has them once it has the memory for eight workers. With `MIB=256`, `thirty-intervals.sh` went from 2.66 to 2.60, and skips no call under a cgroup limit of exactly 2.65.

**The benchmark's ocean took 2.69.** That made-up ocean packs 1.916 times, so its five copies are 2.61 states. A diskless node also stocked scratch for a disk's queues. Without that, 2.68 became 2.66.

The real ocean's file has land that is `-0.0`. Giving that noisy digits, as the benchmark's rewrite and the first try here did, makes it pack 1.887 times, and five such copies fill 2.65 states.
Repeated with its zeros kept, it packs 1.958 times. These are single runs of `thirty-intervals.sh`, with that file as `SAMPLE` and 10 to 15 calls, under a limit of 2.65:

| Real ocean data, MiB a node | 256 | 384 | 512 | 1,024 |
|---|---|---|---|---|
| Peak, in states | **skips its third call** | 2.61 | 2.59 | 2.58 |

At 256 MiB, that ratio leaves 25 MiB, and the heap, scratch and margin take 35.

**Two workers served seven cores,** even with 100 GB free. `need.Job.Spare` is now the memory that a node would have left if nothing compressed.
Workers, the drain's window and caches each get an eighth of it, up to what they have with a disk. Reckoning with the real ratio would widen more nodes, but could cost a call when the state stops compressing.
At 64 MB a rank, with `--window 500ms` and three quiet runs of each, the slowdown by wall time is now 184-204 ms, and 0.4.0's is 189-205. Both save in 0.25-0.26 s, in 2.80 and 5.4-5.6 states.
The burst had been made faster too. The first checkpoint still loses more than 0.4.0's: 282-296 ms against 222-263.
