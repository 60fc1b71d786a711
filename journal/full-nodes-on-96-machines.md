# Full nodes on 96 machines

**The question, written before the run.** Is the cost of full nodes now flat from 4 machines to 96? [Release 0.5.0](is-the-cost-flat.md) lost 2.6-2.8, 3.6-4.4 and 7.0-8.5% on 4, 24 and 96,
and 5.9 points of the last were idle agents and the drain. Since then a rank [lends its core](a-save-on-full-nodes.md), an idle agent is [hushed](a-hushed-agent.md), and the drain [rests](a-drain-that-rests.md).
The target is 2% on 96. One machine cannot say, because the growth comes from waiting for the worst of many machines that are not alike. And does `kedge plan` still predict it?

**The answer is no.** With the drain resting, the job lost 1.1-1.8, 2.3-3.1 and 4.5-6.8%. On 96 that is about 0.6 of what release 0.6.0 lost on the same machines, and three times the target.
Nearly all of the gain is the rest and the hush. A save on 96 machines is no cheaper than it was.

## The runs
There were three groups of VMs at once, each VM with 8 AMD EPYC Zen 5 cores and Linux 7.3 (six had 6.18). The earlier runs had Zen 4, so compare with 0.6.0 here, and not with 0.5.0 there.
The network is a tunnel on the same cores, and doctor found links of 86 MB/s and up, with a median of 208. Hosts stole a median of 3% from the group of 4 and 1% from the others, and at most 25% from one of the 96.
The build is 8e26440f. It took turns with 0.6.0 three times, and went first in the second round. Every restored word was right. [The earlier entry](is-the-cost-flat.md#the-runs) has the rest of the set-up, and what it flatters.

    kedge bench job kedge kedge:/opt/kedge-0.6.0 --hosts … --host … --nodes 1 --ranks-per-node 7 --size 312MB --drain 15MB/s --data global_ocean.f64be \
      --without-avx512 --checkpoints 1 --window 3s --idle 20s --shortest-gap 100us --network-process TUNNEL --records records

| Replayed, % lost; each round | 4 | 24 | 96 |
|---|---|---|---|
| At 1 ms, with the drain resting | 1.4, 1.8, 1.1 | 2.3, 3.1, 2.7 | 6.8, 6.5, 4.5 |
| With the drain running | 1.6, 2.5, 1.5 | 3.2, 4.5, 4.3 | 10, 9.6, 7.1 |
| 0.6.0 | 2.1, 1.4, 1.5 | 3.6, 2.6, 3.9 | 11.5, 9.8, 8.6 |
| At 20 ms, with the drain resting | 1.1, 1.5, 1.0 | 1.7, 2.3, 2.0 | 5.3, 5.1, 3.3 |
| With the drain running | 1.4, 2.0, 1.3 | 2.4, 3.5, 3.5 | 8.0, 7.6, 5.4 |
| 0.6.0 | 1.5, 1.1, 1.2 | 2.7, 1.8, 2.9 | 9.0, 8.1, 6.1 |

The resting figure is worked out from the drain's measured cost, as on one machine. No trial was long enough to see a rest.

A rehearsal on four Zen 4 machines gave 1.15% resting and 2.35% running, against 0.6.0's 1.63%. The one before it, on one machine, hung: 0.6.0's `init` refused the key of the job's user, so the benchmark made a store that 0.6.0 cannot read. That is fixed.

## Where the time went
These are means of the three rounds, at 1 ms.

| | This build: 4 | 24 | 96 | 0.6.0: 4 | 24 | 96 |
|---|---|---|---|---|---|---|
| The slowest rank's pause, s | 0.31 | 0.31 | 0.65 | 0.07 | 0.11 | 0.33 |
| Pause and slowdown, s | 2.0 | 3.7 | 11.0 | 2.0 | 4.2 | 8.6 |
| The same, % of 5 minutes | 0.66 | 1.2 | 3.7 | 0.68 | 1.4 | 2.9 |
| Idle agents, % | 0.56 | 1.1 | 1.7 | 0.66 | 0.97 | 3.2 |
| A running drain, % | 0.68 | 1.8 | 4.1 | 0.34 | 1.1 | 4.5 |
| Seconds to saved | 7.6 | 9.8 | 18 | 7.9 | 10 | 15 |

- **A save is now the largest part, and it costs the job most of the time that it lasts.** The median machine of the 96 gave the agent 0.24 to 0.26 s of each core, against 0.25 to 0.38 s in 0.6.0. But some rank of the 672 is held in nearly every step, so the job lost 67 to 95% of each of the first eight seconds.
  Lending the cores shortens the burst, which was never the large part here. What is left is bounded by the time to saved, and the slowest tunnel sets that. One machine gave the agent 1.1 to 2.5 s of each core in all three rounds, and was the worst in two of 0.6.0's too.
- **This build's saves on 96 cost more than 0.6.0's in every round:** 13.8, 10.3 and 8.9 s against 9.2, 8.7 and 8.0. They also took longer in every round, by 2 to 3 s. On 4 and 24 neither shows. We did not find the cause.
- **The hush halves the idle cost on 96, and gains nothing that we can see on 4 or 24.** The median machine of the 96 lost 3 ms of each core in 20 s, and the worst 30 to 40, with single stays of 21 to 48 ms. We take those for a host that stops the core while the agent has it, but did not trace them.
- **A running drain costs more than 0.6.0's on 4 and 24,** in five pairs of six, and in the rehearsal. The store also got more: 99 to 100% of its rate, against 91 to 99%.
  On 96, the first and the last of the window's six seconds lost 7 to 16%, and most others 3 to 5%. If that is a chore that comes every 5 s, the window overstates the drain by about a point. 0.6.0 has no such pattern.

By wall time, a checkpoint cost the median machine of the 96 from 3.3 to 3.5 s, and 2.9 to 3.1 s in 0.6.0. That includes the tunnel and the kernel's threads, which the replayed figures leave out, and no waiting for other machines.

So a job of this size that must lose under 2% needs a free core, or a network on which a save takes seconds. The free core was not run again.

## The plan
It still fitted 4 and 24 machines, and was a third too hopeful for 96. It gave idle agents and the drain about half of their cost there. So their growth is now n^0.65, where it was √n.

| Planned before; now; the mean of the rounds | 4 | 24 | 96 |
|---|---|---|---|
| 1 ms, resting | 1.68; 1.7; 1.42 | 2.71; 3.0; 2.68 | **4.04**; 5.0; 5.92 |
| 1 ms, running | 2.02; 2.2; 1.87 | 3.56; 4.4; 3.98 | **5.73**; 8.2; 8.89 |
| 20 ms, resting | 1.33; 1.4; 1.19 | 2.03; 2.3; 1.99 | **2.98**; 3.9; 4.58 |
| 20 ms, running | 1.67; 1.8; 1.55 | 2.89; 3.7; 3.13 | **4.70**; 7.3; 6.98 |

All twelve are now within a quarter, but the power was picked to suit these same runs, so that is no check. The parts still fit worse than the sums: a save is planned at 4.4, 6.7 and 9.4 s, and cost 2.0, 3.7 and 11.
Release 0.5.0's runs on 96 Zen 4 machines would now be planned a third to two thirds too high, so the test has this build's rows in their place. Plans with a free core do not change.
