# Measuring Kedge beside VeloC, SCR and FTI

## Making one machine a cluster for libraries that run inside the ranks
Namespaces and a FUSE store were the first plan. Both need root, and FUSE would charge its own copies to the peers. The
benchmark's program instead defines `gethostname`, `MPI_Comm_split_type`, `read`, `write` and a few more, which the linker
prefers to the libraries'. Three things went wrong on the way:

- VeloC names its socket before `main`, so all eight nodes shared one. The node now comes from the launcher's environment.
- SCR crashed at restart with a cache path for each node: it expects one path everywhere. `/proc/self/cwd` is one path.
- VeloC's threads widen their affinity to the whole machine, which would have given it spare cores in the run with none.

## Seeing a slowdown at all
Cost is the time of an interval minus that of the same steps without a checkpoint. With a throughput-bound step, SCR's cost
came out at 212 ms under a pause of 504: steps varied with whatever shared the core. A latency-bound step fixed that; the
memcpy floor now gives 40.5 ms of cost for 40.6 ms of pause.

## Mistakes that hurt Kedge
- Three warm-up checkpoints were too few. A profile put 86% of the agents' time in zeroing new buffers, which a job pays once.
- State on small pages timed the one-off move to huge ones. Every system's state now starts on huge pages.
- `KEDGE_SNAPSHOT=copy` overrides `KEDGE_DEFERRED`, so the first deferred row was a second copy row (44 ms, against 1.0).

## A wrong guess about the slowdown
After a checkpoint, the steps lose 125 to 190 ms even with 16 idle hardware threads; VeloC's lose nothing measurable. Its helpers
run at nice 10, so the agents were tried at nice 19. Cost went from 189 to 271 ms for cow and from 172 to 190 for copy, in one run:
no gain. The work itself is the lead to follow. Under load, agents used about 3 core-seconds a GiB: AES-GCM 26%, `memmove` 14%,
wake-ups 13%, socket buffers and copies 14%, hashing 5%. The peers neither encrypt nor, but for FTI, hash, and their network is shared memory.

## What it found
Relaunching at once after the leader's node was lost got the new run refused as "replaced", 2 times in 25. A report that waited
out the election made the dead run look newer than the live one. The coordinator was fixed.

## Binding, and work that hid behind the interval
The slowdown was mostly the benchmark's own doing: see [cores.md](cores.md). Binding then exposed an error in VeloC's favour. On one core
its helper, at nice 10, got a tenth of the time, and did the rest of its XOR in the untimed wait after the interval: 308 ms of cost, for 635 with
the wait counted. Its next checkpoint would wait for that work, so the wait now counts, for every system.

On a loaded machine the steps before the first checkpoint were often the slowest, and costs came out negative. The base is now the
fastest of the stretches with no checkpoint, before and between them. That can only overstate a cost; the `memcpy` row shows by how much.

## How often the job fails
A job of 10 intervals with one failure cannot show a factor of two. Recomputing and relaunching, alike for all, were 1.9 s of the 3.2 that VeloC
lost. The target job checkpoints every 5 minutes and fails every 3 hours, so the comparison uses 36 intervals for each failure, with a new draw in each round.

## Release 0.5.0

Commit 5fa48aa4 ran beside SCR 3.1.0, VeloC at 5e8c1fa and FTI at f60871f1, on a VM with 32 AMD EPYC cores and Linux 7.3. A cell is the median and range of three trials, and every restored word was right.

    sudo kedge bench job SYSTEMS --nodes 3 --ranks-per-node 2 --drain 4MB/s --data global_ocean.f64be \
      --without-avx512 --checkpoints 1 --lose-node --repeats 3 ...

Runtime lost is the replay at 1 ms of the library's own gaps. FTI has no such row, so its figure includes kernel threads, and their noise. Runtime lost by wall time ranged from -4% upwards, and shows nothing.

### In memory, on unlimited links

`--size 312MB --diskless --warm-up 2 --window 2s`

| | Runtime lost, % | Pause, s | Slowdown, s | To saved, s | Memory, in states | Restore, s | After a lost node, s |
|---|---|---|---|---|---|---|---|
| Kedge | **1.10** (0.91-1.34) | 0.09 (0.06-0.12) | 0.60 (0.59-0.69) | 0.81 | 3.7 | 0.33 (0.22-0.34) | 0.59 (0.49-0.61) |
| SCR | 0.89 (0.40-0.92) | 2.7 (1.0-2.8) | 0 (0-0.17) | 2.7 | 6.2 | 0.30 (0.29-0.30) | 11.1 (10.8-12.4) |
| Floor | 0.18 (0.18-0.22) | 0.07 (0.07-0.10) | 0.27 (0.26-0.33) | 1.8 | | | |
| VeloC | 3.85 (3.80-4.19) | 1.5 (1.3-1.8) | 10.7 (10.3-11.3) | 43 | 3.0 | 0.12 | 2.1 (1.8-2.9) |
| FTI | 1.42 (0.69-2.28) | 4.3 (4.1-7.6) | 0 | 4.3 | 2.0 | 2.0 (2.0-2.3) | 4.1 (2.6-6.7) |

The first three took turns, alone on the machine. Its load fell from 59, left by earlier work, to 7, and the runnable threads were 7 to 9 in most samples and 14 at most. The job has six.
VeloC and FTI ran afterwards, on other cores, beside each other and the next experiment. They had `--window 1s`, and VeloC had no warm-up.

**The goal of half of SCR's loss is missed: Kedge lost more than SCR.** A later checkpoint costs Kedge 0.7 s, and SCR 1.2 to 2.8 s. Two other terms outweigh that.

- Kedge's first checkpoint slowed the job by 4.5 s. The benchmark lets it stand for the 30% of checkpoints that are drained, which adds 0.37 points. SCR's first pause, of 3.8 s, is not counted.
  This VM gives free pages back to its host, so the likely cause is the first touch of new memory, which a job pays once. That was not tested, and the figure stands as measured.
- Idle agents and the drain together took about 0.4 points, and SCR's flush nothing in its window. Even without the first term, Kedge would lose about 0.7%.

### With a disk, on limited links

`--size 78MB --link 39MB/s --window 1s`

All five took turns, at a load of 7 to 18. The state is a quarter of the usual, to save time. The interval shrinks with it, so fixed costs count four times.

| | Runtime lost, % | Pause, s | Slowdown, s | To saved, s | Restore, s | After a lost node, s |
|---|---|---|---|---|---|---|
| Kedge | 0.92 (0.69-1.32) | 0.02 | 0.27 (0.23-0.42) | 1.2 | 0.09 (0.08-0.13) | 1.2 (1.1-1.2) |
| SCR | 3.46 (3.10-3.92) | 2.7 (2.4-3.1) | 0 | 2.7 | 0.17 (0.16-0.42) | 8.4 (8.4-8.6) |
| VeloC | 3.97 (3.90-3.97) | 0.42 (0.27-0.47) | 2.7 (2.6-2.8) | 10.3 | 0.07 (0.05-0.07) | 3.2 (3.2-3.3) |
| FTI | 7.66 (7.64-7.97) | 6.3 (6.3-6.5) | 0 | 6.3 | 0.52 (0.50-0.53) | 4.1 |
| Floor | 0.16 (0.13-0.19) | 0.02 | 0.06 (0.05-0.07) | 2.0 | | |

With no node lost, VeloC restores faster than Kedge in both experiments. It verifies nothing.

### Which VeloC

With the tag `veloc-1.8`, every restore after a lost node failed. There `VELOC_Checkpoint_finished` returns 1 when it is done, so the benchmark killed the ranks in the middle of their XOR.
Two wrong guesses came first: its socket queue, and the versions of its redundancy libraries. Commit 5e8c1fa returns 0, and was built with `ipc_queue`.

## A profile in memory, after 0.7.0

The goal of half of SCR's loss in memory is still missed, and nothing was changed for it. This is one run of the command above under `perf`, with three timed checkpoints, on a busy machine. SCR did not run.

Of the agents' 32 s of processor time, 14 s were the kernel's zeroing of pages that were touched for the first time, all before the timed checkpoints. That supports the guess about the first checkpoint.
It slowed the job by 3.3 s, and a later one by 0.5 s. From then on, the agents' time went to these:

| Work | Share, % |
|---|---|
| Compressing, and decoding again as a check | about 28 |
| The kernel's copies into and out of sockets, and their pages | 17 |
| The cipher | 10 |
| Copying chunks out of the ranks' buffers, and into the room that those lend | 9 |
| Waking and switching threads | about 8 |
| Hashes | 6 |
| New pages | under 1 |

No part is large. The network's share, with the cipher, is about a third, and [wire.md](wire.md) has what was tried on it. The receiver takes no page faults to speak of.
So even a copy that cost nothing would not halve the loss. SCR neither compresses nor encrypts, and its network here is shared memory.
