# Measuring a job on full nodes

**Problem.** The first release's headline left two cores in three idle and had no disk. With a rank on every core, a job
is as slow as its slowest rank, and the target is 0.5% of its runtime: less than a virtual machine's own drift.

## The instrument
`bench/coupled` has no MPI, so that it starts the same way on one machine or a hundred: one command on each. Its nodes meet
in a tree over TCP, and ranks spin. Every build in a round gets a new cluster, and the base has no agents at all, before and after.

- **Two kinds of step.** One spins until its thread has had 20 ms of a processor, so unequal machines keep pace. The other
  sweeps memory. Both rewrite data with a closed form, so every restored word is checked.
- **The data.** The first try varied the noisy bits to reach zstd's 1.77 on a real ocean file, and nothing moved: 1.675 with 45
  bits and with 49. zstd gains only from the land. Kedge's codec gives 2.15 on it, and 2.08 on the real file.
- **The split** comes from runs, not from a model: idle agents; then saves with the drain held to 1 kB/s; then everything.
  The floor copies with `memcpy`, and sends as many bytes by plain TCP.
- **Ten seconds, not five minutes.** The ratios are Halyard's, at a thirtieth of the size, so that a run holds two whole drains.
  That counts each checkpoint's fixed cost thirty times over.

## Wall time cannot see 0.5% here
Runs with no agents differed by 2 to 40% when the host was busy. So there is a second figure: in each step, the longest that any
rank waited for its core, from `/proc/thread-self/schedstat`. It leaves out the hypervisor, but also interrupts, caches and memory
bandwidth. It also counts waits of ranks that had slack. Neither figure is the truth, and the manual gives both.

## The peers
The MPI benchmark now binds a spinning rank to every core, has a memory-bound step, and lets the peers' nodes talk by TCP, as Kedge's
do. Their caches are on huge pages, which made SCR's pause a third as long (451 against 1,362 ms). VeloC's ranks yield, or its thread would starve.

**A wrong turn, in Kedge's favour.** A checkpoint's cost is an interval less the fastest of five stretches with no checkpoint. With a
memory-bound step that put 130 to 200 ms of drift into every cost, even `memcpy`'s. The median of the five centred `memcpy`, and
gave Kedge with a drain **-269 ms** in three runs (3e4d1b8: 963; no drain: 364; SCR: 501). Kedge slows four of those stretches: two by allocating
its buffers, and two by draining. The fastest is back. It can only overstate, and the `memcpy` row shows by how much.

**Each at its best interval** is worked out, not run. A job with one failure in 36 intervals of 32 s would take an hour for each sample.

## The result, beside earlier builds
One 8-core VM, `coupled --nodes 2 --intervals 7`, 20 ms steps, the builds in turn, three rounds. Its runs with no agents differed by 2.4%.

| | 7e58066 | 3e4d1b8 | 5cc89e9 |
|---|---|---|---|
| Runtime lost, % | 0.74 (0.45-1.36) | 4.68 (4.27-4.92) | 3.11 (3.04-4.38) |
| Taken from cores, % | 0.89 (0.80-1.15) | 4.86 (4.26-5.03) | 3.33 (3.33-4.53) |
| Time to saved, ms | 63 | 110 | 84 |
| Agents, s a GiB | 2.9 | 9.7 | 6.9 |

So the first release was slower on full nodes than the baseline before it. On another VM `--split` gave 0.98% (0.91-2.47) at 20 ms and
2.98% (1.08-4.30) at 1 ms, with bases that differed by 3.6 and 6.5%. Its parts and its floors were all inside that noise.

With its defaults and 32 MB a rank, Kedge costs twice what SCR's partner scheme does. How much of that is the drain, which SCR was
not asked for, and how much the disk, was not separated. With 32 MB a rank, time to saved rose from 412 to 665 ms and a lost node's restore
from 155 to 223, because a replica now counts only once it is synced, and is read back from that disk. That is the price of
holding 2.8 states in memory for 5.9. Four nodes and the store share the one disk here, as real nodes would not.

On a 32-core VM without AVX-512, four of six alternating runs, two of each build, passed their limit of 400 s: the barriers alone made its
intervals 11 to 21 s long. The two that ended, 7e58066 against 3e4d1b8, took 1.6 and 10.5% from the ranks' cores at 20 ms steps, and 2.6 and 12.5% at 1 ms.
Their wall times (0.3 and 21%; 0.8 and -48%) had bases that differed by up to 126%.

On a quiet 32-core VM with AVX-512, the final build and 3e4d1b8 took turns at 20 ms steps. They lost 0.27-0.94% and 8.0-8.3% in two rounds, with bases
that differed by 1%, and took 1.2-1.6% and 8.8-8.9% from the cores. A third round was stopped before its closing base; against its opening one it gave 0.5 and 8.2%.
