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
