# Runtime lost on 2 to 96 machines, and a model of it

VMs of 8 cores, 7 ranks each, 10 MB a rank, 20 ms steps, a checkpoint after each 10 s of work. The store had a machine to itself: on the first host,
its traffic would cross the root of the barriers' tree. The final runs are of 9b70541 against 3e4d1b8, and all three sizes ran at once.

## Wall time could not resolve the goal
We meant to leave the network one core. But the tunnel's kernel workers run on every core, behind the spinning ranks, and a barrier took 4 ms on 4 machines,
7 on 24 and 12-15 on 96. That drifts. Runs with checkpoints were often faster than those without, and one run with no agents stalled by 36%.

Run-queue wait, of the worst rank in each step, was the next try. With no agents it was already 3%, 8% and 13% of an interval, and varied by more than 1%.
So the job now also takes the lesser of that wait and its agent's processor time in the same step. That is zero with no agents, and mostly repeats within a tenth.
It is a bound: while an agent is busy, it also counts what the tunnel takes. We first reduced these waits after the run, which doubled its length; now they ride on the step's barrier.

| Seconds an interval; each round | 4 machines | 24 | 96 |
|---|---|---|---|
| No agents | 13.68, 12.60, 12.18, 12.01 | 14.39, 14.37, 19.55 | 19.33, 22.46 |
| A copy and plain TCP | 14.53, 13.19, 13.09 | 14.63, 14.31 | 19.67, 22.30 |
| This build | 13.99, 12.83, 12.50 | 14.37, 14.33 | 20.43, 20.70 |
| 3e4d1b8 | 13.18, 13.17, 12.83 | 15.99, 16.01 | 24.52 |
| The bound, in the first 2 s | 0.35, 0.34, 0.32 | 0.41, 0.46 | 0.67, 0.80 |
| The bound, in the other 8 s | 0.11, 0.09, 0.07 | 0.19, 0.21 | 0.69, 1.01 |
| The same two for 3e4d1b8, first round | 0.60, 0.68 | 1.02, 2.25 | 1.86, 4.88 |

The run of 96 was stopped before its second turn of 3e4d1b8, to save machine time. Plain TCP uses the system's BBR and agents use Reno, which may be why they beat the floor on 4 machines.

## Where the time went
- **4 machines: the save, and most of that the tunnel.** Spread evenly at doctor's loopback rate, 70 MB would cost 10 ms. With the tunnel's processor time it is 100 ms.
  A link of 115 MB/s stretches it over 30 steps, each of which pays for its worst core. The ranks' whole wait was 4.2% of an interval, and 3.9% under plain TCP.
- **24: the same, and then the trickle.** An earlier build lost 0.49 and 0.27 s in the two parts. A trace of six machines showed whole chunks landing on one core, a draining node
  busy in a third of the steps, and every idle agent waking for 1 ms each second. Chunks now move between cores, and idle agents wake together.
- **96: the part after the save is as large as the save**, and four times that of 24. We did not trace it. The slowest link had 21 MB/s, so some of it is saves that run late; the rest should be the drain.
  3e4d1b8 lost five to seven times as much there.
- **2 machines, 2.35 GB each,** the most that their disks hold: 11.9 s a GB to saved against 12.7 at 147 MB, which is the link. The bound rose from 4.3 to 5.6 s a GB, on a host that stole 3.9% against 1.5%.
  Peak memory was 1.09 states.

The line is not flat. The bound grows 1.5 times from 4 machines to 24, where the target was 1.25 and 3e4d1b8 grows 2.6 times.

## The model
Work that a link paces comes in pieces. Each node gets a Poisson number of them in a step and deals them out to its cores, and the step loses the greatest number of rounds on any node.
No constant is fitted: pieces have the agent's own sizes, and the rates are doctor's.

Doctor first timed a copy over loopback, which was 6-9 GB/s on 7 cores and explained a fifth of the loss at most. `--peer` counts the whole machine's processor time during a real exchange, and gave 0.6-0.7.

| % of the work | 4 | 24 | 96 |
|---|---|---|---|
| Whole chunks, as written before the final runs | 5.0 | 12.8 | 15.5 |
| Pieces cut at 2 ms, as the agent by then cut them; kept | 3.4 | 8.5 | 10.7 |
| Measured bound | 4.2 | 6.3 | 15.9 |

The second row was written after the first rounds of 4 and 24, and before any result of 96. Neither meets the goal of 20%. The model has one rate for all nodes, where the slowest of 96 had a third of the median.

For 2,048 nodes of 128 cores it gives 1.24% without failures, of which about 0.8% is one 256 KiB slice of the drain in every step. That term shrinks with the slice, so smaller slices,
slices on a shared beat, or a drain through spares are the next things to try. It is 17% at 1 ms barriers. No run here can check that: it needs thousands of nodes and a quiet network.

## The same sizes again, on one beat and by replay

This time each rank has 312 MB of ocean data, each machine drains at 15 MB/s, and the figures are [replayed](one-benchmark.md) from the time that agents took from
ranks' cores. The VMs have 8 Zen 5 cores and Linux 7.3, and the three sizes ran at once. The line is still not flat: it grows 2.7 times from 4 machines to 96, where the target is 1.25.

| % lost, at barriers of 20 ms; of 1 ms | 4 | 24 | 96 |
|---|---|---|---|
| Draining to a directory, first run | 0.94; 1.25 | 1.60; 2.41 | 2.63; 4.24 |
| The second | 0.94; 1.27 | 1.55; 2.31 | 2.51; 4.18 |
| The floor: a copy, plain TCP and direct I/O of raw bytes | 1.19; 1.32 | 1.71; 2.48 | 2.66; 4.55 |
| Draining to the stand-in | 4.88; 8.58 | 7.53; 17.4 | 12.1; 32.1 |
| Release 0.2.0, to the stand-in | 5.22; 13.0 | 7.25; 23.7 | 11.9; 40.4 |

### The stand-in is off the beat
The first run of 4 machines lost 3% to the drain alone, which was more than 0.2.0 lost. Folding each agent's stays on a core by 125 ms showed why. The stand-in's socket holds 128 KiB,
and the server reads it on its own clock. So an agent woke 160 times a second, mostly on one core, for 45 ms of each 125. With many stripes those windows fall anywhere, and the drain cost 11% on 96 machines.

A mounted store takes another path, by `io_submit` on the beat, but these machines share no file system. There were two ways on:
- **Put the stand-in's client on the beat.** It would still encrypt and copy every byte on one core, which a parallel file system's client does not. It would have measured the test gear. Not built.
- **Divert the drain.** Chosen. `KEDGE_TEST_DIVERT_DRAIN` sends each bundle down the directory's path to the machine's own disk, and `--drain-rate` paces it. The drain then fails, so nothing becomes durable by it.

The drain then cost 0.14, 0.3 and 0.5 to 0.8%. Release 0.2.0 has no such switch, so it can be compared only through the stand-in. There the totals are level at 20 ms: a checkpoint costs 0.3 to 0.4 of what it did, and the drain more.

A store of few stripes would have hidden another effect. The leader gives a stripe three slots, so one stripe for twelve machines has a few of them drain at 60 MB/s. The runs have a stripe for every three.

### Where the time went
This is the slowdown of one save, in ms at 20 ms barriers, with the drain to a directory. A cell has both runs. The parts are from a second, coarser replay, which agrees with the benchmark's within 5%.

| | 4 | 24 | 96 |
|---|---|---|---|
| All machines together | 1,673; 1,696 | 3,046; 2,909 | 4,912; 4,034 |
| The median machine, replayed alone | 928; 972 | 777; 663 | 748; 697 |
| The worst machine, alone | 1,064; 1,190 | 1,407; 1,526 | 2,266; 1,766 |
| The first second, which has the burst | 479; 428 | 565; 613 | 672; 659 |
| From then until half of the machines are done | 1,188; 1,268 | 1,909; 2,010 | 2,907; 2,600 |
| After that, for the slow links | 5; not split | 571; 285 | 1,331; 774 |
| With every stay after the burst cut to 4 ms | 1,451; 1,400 | 2,397; 2,231 | 3,895; 3,089 |

- **An agent does no more work in a larger job.** One machine costs the same at every size. Random sets of 4 from the 96 gave 1,130 to 2,340 ms, and sets of 24 gave 2,540 to 3,940, much like the clusters of those sizes.
- **Clocks are not the cause.** At a drain's beat, nine in ten of 96 machines began within 0.55 ms of the median, and all within 1.4 ms. That includes the error of the records' own clock, on round trips of 2 ms.
- **Over half of the growth is in the transfer, where each beat costs its worst machine.** A worker usually needs 1 to 3 ms, but each machine had seven stays of over 4 ms a second, and a few of 15. We think that the tunnel and the hypervisor stretch them:
  in the same seconds, ranks lost their core to no thread at all for over 4 ms some 15 to 22 times a second on each machine, against 0.2 with no traffic. The records cannot take that time out of an agent's stay, so this is not proven. The floor grows 2.2 times.
- **The slowest link adds a fifth to a quarter at 96.** A save took 9 to 10 s on 4 machines and 12 to 20 s on 96, and its beats go on until the last machine is done.
- **Idle agents** took 0.22, 0.2 to 0.3 and 0.4 to 0.5%. The pause, which is the slowest rank's copy, grew from 87 to 260 ms.
- **The tunnel's own process**, which is in none of these figures, took 0.02 to 0.1, 0.3 to 0.6 and 1.8 s more from each save. Under 0.2.0 it took 4.3, 6.6 and 10.5 s.

One cause was found later: [a copy that polled](one-beat.md#a-copy-that-polled-while-it-waited). The growth remains. Fewer and longer beats would draw the worst machine less often, but a socket holds only 3 MiB for an ordinary user. The next measurement needs a network that does not run on the ranks' cores.

### A lost node at full size
Three pairs of machines each ran `--lose-node` twice. The spare received 1.16 GB for its 2.18 GB of state, and right afterwards `scripts/transfer.py` sent 1.11 GB over the same link in seven streams.
Recovery took 4.07, 3.99, 4.17 and 5.08 s, and plain TCP 6.29, 3.45, 4.20 and 4.73. The median ratio is 1.03, and the worst 1.16. The third pair had a link of 55 MB/s and took 21.8 and 19.4 s.
We allowed its plain transfers only 14 s, so they have no time; one had moved 52 MB/s until then.

A restore with no node lost has become slower. It took 0.68 to 0.79 s on 4 to 96 machines, where 0.2.0 took 0.26 to 0.34. That was not traced.

[The next runs](is-the-cost-flat.md) had a free core, and a drain that reached a store.
