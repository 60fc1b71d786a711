# Is the cost flat?

**The question, written before the run.** On one machine, paced work on a free core costs the ranks next to nothing. Is that still so on 24 and 96, where a step waits for the
worst of them? The goal is at most 0.25% on the ranks' cores at 1 ms barriers, and under 0.1 point more on 96 than on 4. And do full nodes lose less than the floor, now that the drain
really reaches a store? One machine cannot say: [the growth](runtime-lost-on-many-machines.md) came from machines that are not alike.

**The answer is no, twice.** A free core meets the goal on 4 and 24 machines and misses it on 96, by the slowest machine's pause alone. Full nodes lose more than the floor.

## The runs
There were three groups of VMs at once, each VM with 8 AMD EPYC Zen 4 cores and Linux 7.3 (two had 6.18). Their network is a tunnel on the same cores, and doctor found links of 61 to 360 MB/s.
Hosts stole a median of 6% from the group of 4, and 2% from the others. The build is 1fc03be5. The systems took turns, three times; 0.4.0 had only two turns on 96. Every restored word was right.

    kedge bench job kedge --hosts … --host … --nodes 1 --size 312MB --drain 15MB/s --data global_ocean.f64be --without-avx512 \
      --checkpoints 1 --window 3s --shortest-gap 100us --network-process TUNNEL --records records
    # full nodes and the floor: --ranks-per-node 7        a free core: --ranks-per-node 6 --spare-cores 1

- **Each machine serves its own 15 MB/s of one S3 bucket,** on loopback and on the eighth core. The store received 87 to 100% of its rate. Servers elsewhere would have taken a third more machines.
  So the drain crosses no tunnel, which flatters it, but the agent pays for the kernel's receiving, and the server shares its disk and memory.
- **One setting is not the default.** `--store-slots` lets every node drain, since a server's rate is lost while its node waits.
- **Release 0.4.0 ran its own benchmark and stand-in,** on the eighth core of a third of the machines. Its drain does cross the tunnel, so part of its gap to this build is the set-up's.
- **The floor drains by direct I/O to its own disk,** which is far cheaper than any socket.
- Records were thinned on the machines to the library's gaps, sums of the others, and every tenth step. That once ran on the eighth core during a trial of 0.4.0: its last in each group.

| Replayed, % lost at 1 ms; each round | 4 | 24 | 96 |
|---|---|---|---|
| A free core | 0.17, 0.16, 0.17 | 0.18, 0.16, 0.19 | 0.38, 0.30, 0.42 |
| Full nodes | 2.6, 2.8, 2.8 | 4.4, 3.7, 3.6 | 8.0, 7.0, 8.5 |
| The floor | 2.0, 1.6, 2.3 | 2.0, 2.2, 3.9 | 5.0, 5.5, 5.9 |
| 0.4.0, full nodes | 9.5, 15, 10 | 17, 20, 27 | 53, 51 |
| Full nodes at 667cb5f0, which lends pages to the socket; once | 2.2 | 6.7 | 7.6 |
| A free core and no disk; once | 0.50 | 0.71 | |

| The same at 20 ms | 4 | 24 | 96 |
|---|---|---|---|
| A free core | 0.13, 0.12, 0.12 | 0.13, 0.12, 0.14 | 0.34, 0.26, 0.39 |
| Full nodes | 2.0, 2.2, 2.3 | 3.2, 2.7, 2.9 | 6.1, 5.1, 6.2 |
| The floor | 1.6, 1.3, 2.0 | 1.4, 1.6, 3.0 | 3.4, 3.8, 4.2 |
| 0.4.0 | 7.1, 12, 7.7 | 7.1, 8.7, 13 | 27, 23 |

A rehearsal on the 4 gave 0.21% with a free core, and 16% for 0.4.0. The parts below are from a second replay, whose totals at 1 ms agree with `kedge bench replay`.

## Where the time went
These are means at 1 ms, in percent of the work.

| | Free: 4 | 24 | 96 | Full: 4 | 24 | 96 | Floor: 4 | 24 | 96 |
|---|---|---|---|---|---|---|---|---|---|
| The pause | 0.03 | 0.03 | 0.22 | 0.04 | 0.08 | 0.10 | 0.05 | 0.13 | 0.25 |
| A save's first 2 s, with the burst | 0.14 | 0.14 | 0.15 | 0.33 | 0.52 | 0.57 | 0.15 | 0.43 | 0.56 |
| The rest of the save | 0 | 0 | 0 | 0.57 | 0.81 | 2.0 | 1.3 | 1.9 | 4.1 |
| Idle agents and the drain | 0 | 0 | 0 | 1.9 | 2.6 | 5.9 | 0.47 | 0.36 | 0.88 |
| Seconds to saved | 12 | 8.8 | 17 | 10 | 7.5 | 14 | 19 | 18 | 27 |

- **With a free core, only the pause grows.** The median machine of the 96 stepped again after 70 to 75 ms. One machine took 623, 445 and 859 ms, and in the first round another took 677.
  The floor's plain copy took 320 to 1,440 ms there. We take that for the host's doing, but did not trace it; the same trials' first pauses took under 120 ms.
- **On full nodes a save costs about half of the floor's, and the steady part loses the contest.** Of 96, the median machine replayed alone loses 0.2% idle and 0.3 to 0.4% more to the drain. The job loses ten times that.
  Random sets of 4, 24 and 48 of the 96 lost 2.1, 4.6 and 6.1%, much like the groups of those sizes. So the growth comes from waiting for the worst machine.
- **An idle beat costs the 96 about 20 ms,** with stays of up to 10. An idle agent uses 0.23% of a core there, and 0.10% in 0.4.0.
- **One wake was off the beat.** A few seconds after the start, most agents ran for about 1 ms, spread over 200 ms, which cost 50 to 80 ms. We did not find what it is, or whether it recurs.
  It fell in the idle window of 3 s, so idle and drain cannot be told apart, and only their sum is given. The totals do not use that window.
- **With no disk, the first save held every core for 5 to 6 s,** and the second cost 0.3 to 0.5 s, as with a disk. The benchmark counts the first as 3 saves in 10. New memory is the likely cause; it was not traced.

## Wall time, and what neither shows
Machines do not meet at barriers, since one across this network takes 4 to 15 ms. So each now records its own steps, and the report gives the median machine.

| Median machine, by wall time | 4 | 24 | 96 |
|---|---|---|---|
| A save's slowdown, s: a free core | 1.3 to 3.4 | 0.9 to 1.1 | 0.9 to 1.0 |
| The same, memory-bound; 3, 2 and 1 trials | 1.1 to 1.2 | 0.5, 1.6 | 1.0 |
| Full nodes | 4.1 to 4.7 | 2.8 to 3.0 | 2.8 to 2.9 |
| The floor | 7.6 to 9.9 | 5.2 to 5.9 | 5.1 to 5.7 |
| Runtime lost, %: a free core | -2.8 to 2.3 | -0.4 to -0.2 | -0.3 to 0.1 |
| The same, memory-bound | 2.6 to 9.7 | 1.3, 13 | 2.8 |
| Full nodes | -8.2 to 1.0 | 1.5 to 2.0 | 1.6 to 2.0 |
| The floor | -4.8 to 7.0 | 0.6 to 1.6 | 1.1 to 2.3 |

**With a free core, wall time gives a save twice the slowdown that the replay does:** 0.95 s, or 0.3% of an interval, against 0.45 s. So by wall time the goal is missed at every size.
During a save, ranks lost about 0.8% of their time to no thread at all, against 0.3% in the drain, which would fit interrupts.

The totals are within the drift, as their signs show. The memory-bound ones are all positive, though, and most of that came while the agents were idle. We cannot say whether that is drift or a cost.
The replay sees no interrupts, kernel threads or memory contention, and wall time sees no waiting between machines. **Neither shows those costs as a coupled job would multiply them,** nor a real network's or store's.

## The plan
With doctor's median rates for each group, the old plan gave 1.6, 2.1 and 4.3% for full nodes, and 0.11 to 0.13% with a free core. It let neither idle agents nor the pause grow.

If delays have a tail that falls as a power, the worst of n grows as a power of n. Of idle agents' stays on the 96, there were 508, 195, 49, 16 and 3 above 1, 2, 4, 8 and 16 ms.
That is near an inverse square, whose worst of n grows as √n. And the groups lost 2.0, 4.1 and 8.4 times what their median machine did alone, where √n is 2, 4.9 and 9.8.

So idle agents and the drain are multiplied by √n. A save is long enough for delays to even out, and goes at the slowest node's pace, n^0.2. That is 2.5 at 96, where doctor's slowest machine had a third of the median's rates.
The third fitted number is a core's rate for S3, 400 MB/s, since we gave doctor only a directory. Nobody has checked that doctor gives that for a bucket.

| Planned; the mean of rounds 2 and 3 | 4 | 24 | 96 |
|---|---|---|---|
| Full nodes, 1 ms | 2.61; 2.78 | 3.82; 3.62 | 6.98; 7.75 |
| Full nodes, 20 ms | 2.17; 2.22 | 3.27; 2.82 | 5.97; 5.66 |
| A free core, 1 ms | 0.173; 0.168 | **0.217; 0.173** | 0.294; 0.364 |
| A free core, 20 ms | 0.116; 0.12 | 0.147; 0.13 | **0.198; 0.33** |

Ten of twelve are within a quarter. The others are just over 25% high, and 39% low: one bad machine follows no smooth law. The numbers were picked to suit round 1, but we had seen all rounds, on the same machines, so the check is not blind.
The parts fit worse than the sums. Copying is planned 1.6 to 3 times too dear, as doctor counts the tunnel and the replay does not, and the steady part a quarter to a half too cheap.
Time to saved is planned as 9.5, 8.3 and 13 s with a free core, and 11, 9.7 and 15 s on full nodes.

Two other forms were tried. Multiplying the copy by √n too gave 3.1, 5.6 and 13%, since its model already takes the busiest core. Not multiplying it at all gave 2.1, 2.7 and 4.7%.

### Projections
These are at the best interval, with 1 ms barriers. The plan stops both powers at 96 nodes. Carried on to 2,048, they would describe these VMs, and no supercomputer.

    kedge plan --compression 2 --allocation-time 12h --barrier 1ms --change hand-over
    kedge plan --compression 2 --allocation-time 12h --barrier 1ms --nodes 8192 --rack-size 128 --diskless --keep 1 --memory 106GB \
      --network-rate 10GB/s --store-rate 500GB/s --node-failure 1h --agent-core spare

| % lost | Total | Goal | Core | Pause and burst | Redone | Resuming | Allocations | With `--slowest 1` | Relaunch of 300 s |
|---|---|---|---|---|---|---|---|---|---|
| 2,048 nodes, hand-over | 3.5 | 3 | 0.76 | 0.79 | 1.11 | 0.55 | 0.26 | 2.6 | 6.1 |
| The same nodes | 3.4 | 3 | 0.76 | 0.79 | 1.10 | 0.55 | 0.23 | 2.6 | |
| Through the store | 7.9 | | 0.73 | 0.76 | 1.05 | 0.52 | 4.81 | 7.1 | |
| 8,192 diskless nodes, through the store | 6.8 | 5 | 0 | 1.31 | 2.29 | 1.62 | 1.60 | 5.2 | 12.8 |

Work redone is the largest term of both misses. One free core takes 37 s to save on the slowest node. At the link's rate, which would take seven spare cores, the 8,192 would lose 5.9%. Full nodes would lose 7.6 and 10.7%.
