# Measuring a whole campaign

## The problem

The number that matters is the runtime that a job loses over many allocations, with its faults. It had only been projected, and the
projection left out spares, the queue, outages and the model's set-up. `kedge bench job` sees one checkpoint, and `kedge status` is
Kedge's own account of itself. Nothing compared Kedge with another system over a campaign.

## The design

`kedge bench campaign` plays the machine, the scheduler and the person, and runs everything else for real.

| Part | Choice | What else was considered |
|---|---|---|
| Nodes | Namespaces, with a stand-in for ssh | `kedge local` starts the agents itself, has no links, and serves no other system or release. Slurm counts its limits in minutes. |
| A silent node | Its link goes down, its processes are killed, and its ssh hangs | Freezing it would let `kedge run` see a stopped child, which no site shows. |
| The model | C and MPI, with a back end for each system | `kedge ocean` is built into one release, and cannot call SCR. Its state is the default data. |
| The store | A FUSE directory with one rate for all | The S3 test store serves neither SCR nor 0.1.0. |
| The end | A fixed number of allocations, and then a count of the steps that the store has | With fixed work, restart files would need half an hour. |
| The clock | The driver dates lines that rank 0 writes to a pipe | |

The ledger runs from the first restore to that of one extra allocation, so it covers whole allocations. The unbroken run then makes as many
steps, and its digest must be the same. A test plants one wrong bit in a restore.

**The scale.** Three allocations of 12 hours in nine minutes need a scale of 300. By estimate, noticing faults would then have cost twice what
changing allocation does, where at Halyard all of resuming costs half of it. So allocations have 6 hours, and the scale is 150. We did not run 300.
Even so, a quarter of 0.6.0's loss is delays that cannot be scaled, and the report gives their sum. **A change that only shortens those gains little at a site.**

**Spares** must cover a rack, which is an eighth of this job and a sixty-fourth of Halyard's. They cost every system 12.3%, so the report also gives the loss without them.

**The store** needs 6.7 intervals for the unpacked state, as at Halyard, and has the same rate for every system.

**The other systems** get a loop that knows what the scheduler knows, and Daly's interval from their own measured pauses. SCR is also told the schedule:
it flushes only at the end of an allocation, unless a fault will take its cache. If nodes run out, a launch on the survivors stands for its scavenge.

**A person** is needed when the script fails, or when the job has been stuck or slow for two hours. The scheduler queues a job again by itself
after status 75, after its time limit, and after the loss of its first node. Kedge's guard under Slurm, which would drain in that last case, is not exercised.

## What went wrong on the way

- **Open MPI surveyed all 32 cores on each node.** A launch took 2.7 s on a quiet machine, and 9 s with seven trials side by side. With a synthetic topology it takes 0.4 s, which is Halyard's 60 s.
- **A step showed the machine's noise.** It was a sleep of 100 ms and then an exchange, which took 3 to 18 ms. Up to 22 s of a campaign moved between work and slowdown, and totals of one seed ranged from 47.7 to 61.6%,
  together with the fault above. The exchange now travels during the sleep, and the slowest rank's time in the library is added. The price is that **the campaign sees no slowdown through cores or links**.
  Seed 1 then lost 45.5% alone and 45.7% beside three other trials. So four may share a quiet machine of 32 cores.
- SCR aborted after a spare had made one row larger than the others, which left a rank with no partner. A spare now counts to the row that it replaces.
- 0.1.0 put every rank on the first node, since each host claimed 32 slots.
- A drain that followed a launch which `kedge run` had ended was booked as set-up.
- Every round was at first run until its last fault had struck. A job that stopped early for a slow drain then got allocations too short to compute in, and took 544 s. A round now ends with its window, so a slow system can meet fewer faults. The report counts them.

## Results

These are percentages of node-hours, with real ocean data. All results equalled the unbroken run's. Kedge and the files ran on a VM of 32 AMD EPYC cores that ran nothing else, four trials at a time. Its host was at times busy, which doubled the pauses.

| Ordinary schedule | Lost | Checkpoints | Redone | Resuming | Allocations | Packed |
|---|---|---|---|---|---|---|
| 0.6.0, seeds 1, 2 and 3 | 45.7, 45.3, 46.0 | 1.4-1.5 | 2.4-2.5 | 5.5-6.5 | 22.4-23.6 | 1.56-1.59 |
| 0.1.0, seed 1 | 38.8 | 0.6 | 1.9 | 5.0 | 18.5 | 1.91 |
| This build, seeds 1 and 4 to 7 | 43.1-46.0 | 0.7-0.9 | 1.7-2.7 | 5.3-5.7 | 21.5-24.4 | 1.52-1.54 |
| Restart files, seed 1 | 88.9 | 0.4 | 40.6 | 17.4 | 18.2 | 1 |

On the hard schedule 0.6.0 lost 75.9%, and needed a person for the slow node and for the crashing one. On the diskless one it lost 73.5%, and met 14 of the 19 faults.

**0.1.0 loses less than 0.6.0.** We saw these causes, and have mended none.

1. A new allocation waits 9.5 s for the old lease, even after an orderly stop, where 0.1.0 waits 4.7 s. `kedge run` also exits 3 s late if a node is silent. Neither matters at a site.
2. The last allocation read a 1.55th of the state from the store, where 0.1.0 read a 1.91th. Some bundles lay in the store almost unpacked, that were half the size in the next checkpoint. They were [those of a restored checkpoint](leads.md#repeated-and-fixed), which has been mended since.
3. When the store is the bottleneck, the larger bundles are written two or three times at once, apparently by hedging. A drain of 6.7 s took 7.5 to 12 s on 64 nodes, and 12 to 23 s on 16.

The last two would matter at a site.

**SCR 3.1.0 ran only on a busy machine,** so its figures are too high by an unknown amount. At a load of 120 to 200 it lost 55.6% with partners and 54.5% with XOR; with XOR, 88.9% on the hard schedule and 71.8% on the diskless one.
At a load of 55 to 110, with the earlier kind of step, partners lost 50.8 to 54.6% over three seeds, XOR 52.6%, and 0.6.0 beside them 45.1%. Fixed intervals of 5 and 20 minutes gave 51.4 and 50.0%, against 54.6% for Daly's in a busier minute, so the optimum is flat.
SCR's pause of 0.5 to 0.8 s is ten times what its link needs. That is probably its many collectives, which are as unscaled as Kedge's lease.

## The plan

`kedge plan` now counts node-hours. It loses spares until they run out, and has outages, the set-up and the queue. To advise spares it draws the same failures for each number and leaves checkpoints out, since a whole simulation takes seconds, and its noise is larger than one spare.

A trial prints the plan's command with its own rates, which are the site's, and the mean of each delay. So the check tests how the plan counts and combines them, and not the delays themselves.

**The first check failed.** From seed 1, the plan gave 1.3% redone where seeds 2 and 3 had 2.4, and 4.7% resuming where they had 6.1 and 6.5. It took a save to last only as long as its bytes need, and a warm restore to be instant, and the schedule aims a third of its faults at saves.
The plan got `--save-time`, which the trial sets so that as many faults hit a save. We then drew new seeds.

| | Planned from seed 4 | Seed 5 | 6 | 7 |
|---|---|---|---|---|
| Lost | 45.4 | 43.5 | 45.5 | 43.1 |
| Checkpoints | 0.87 | 0.85 | 0.84 | 0.82 |
| Redone | 2.24 | **1.65** | 1.95 | 2.35 |
| Resuming | 5.33 | 5.56 | 5.65 | 5.60 |
| Allocations | 24.2 | 22.7 | 24.3 | 21.5 |

The mean of each cause is within 13%. Work redone misses seed 5 by 36%, since it is the sum of only six faults. The other two schedules were not checked, and the plan has no bad nodes.

**With keepers and a remembered set-up** the check was made again, on 32 nodes and a busy machine. The plan had the rates of seed 2.

| | Shrinking: planned | Seed 3 | 4 | A small job: planned | Seed 3 | 4 |
|---|---|---|---|---|---|---|
| Lost | 30.6 | 29.8 | 30.1 | 26.7 | 27.5 | 29.4 |
| Checkpoints | 0.71 | **1.06** | **0.98** | 0.76 | **0.97** | **1.11** |
| Redone | 2.50 | 2.21 | 2.58 | 2.28 | 2.24 | **1.77** |
| Resuming | 3.77 | 3.78 | 3.99 | 3.20 | 3.23 | **4.19** |
| Allocations, with the keepers | 9.58 | 8.74 | 8.58 | 6.54 | 7.23 | **8.43** |

The means are within 17%, except for the checkpoints, which miss by 27 to 30%. Their pause is an input, and the later trials ran four at a time, beside more of other work. With each trial's own pause the plan is within 4%. At first it also gave the small job twice its cost, since it started the keepers as a chain does, a quarter of so short an allocation ahead. It got `--keeper-ahead` before seeds 3 and 4 were drawn.

## `kedge status` against the clock

On seeds 4 to 7, its work was within 1% and its node-hours within 2%. It gave 40.3 to 42.5% lost, which is 2.3 to 2.5 points under the clock's figure without the free core. It cannot see the 3 s in which `kedge run` waits for a silent node's shell.

By cause, work redone was 4 to 14% short. Checkpoints were 40 to 45% short, since the clock takes the slowest rank of each step. In two seeds, relaunches were within 4% and changes of allocation 11% short.
In the other two, a fault came just before the stop. Kedge then books the last drain as a relaunch, which made those 47 and 61% too high.

## The second round

The rig now takes back the nodes that a job gives up, and can run a small job of keepers beside it (`kedge+keepers`). Three things favour Kedge here, and the other systems' figures have none of them:

- The model's set-up is slept, and two thirds of it are taken to be remembered. That is FESOM2's share on 16 ranks; on 4 it was a half. The first trials assumed four fifths.
- `--shrink` is given by hand, with a tenth of the nodes, since on this scale no drain is long enough for the default.
- The rig starts the small job, about when a chain would.

A fault that is meant for the last drain strikes a keeper. While keepers run, the wait in the queue is really waited, and their nodes are charged.

These are percentages of node-hours for seed 1, one trial each. "Before" ran three trials at once on a machine with a load of 20 to 90, and the others four at once on a quiet one, which kept 20 of its 32 cores busy.

| | Lost | Last drain | Agents' start | Restore from the store | Set-up again | Noticing | Redone | Spares |
|---|---|---|---|---|---|---|---|---|
| Ordinary, before | 37.5 | 8.2 | 2.3 | 4.0 | 2.4 | 2.2 | 2.6 | 12.3 |
| With `--shrink never` | 33.8 | 6.4 | 0.9 | 4.1 | 1.0 | 2.1 | 2.8 | 12.3 |
| Shrinking | 29.4 | 1.8 | 1.1 | 4.4 | 1.1 | 2.1 | 2.3 | 12.2 |
| Hard, before | 60.1 | 8.0 | 7.1 | 6.7 | 4.0 | 9.5 | 4.5 | 12.3 |
| Shrinking; it needed a person | 53.8 | 1.2 | 3.9 | 7.5 | 1.8 | 11.2 | 6.9 | 12.3 |
| Diskless, before | 60.9 | 11.5 | 2.2 | 6.9 | 7.0 | 5.5 | 6.0 | 16.9 |
| Shrinking | 51.0 | 2.8 | 0.9 | 7.6 | 3.2 | 6.6 | 7.2 | 16.7 |

On the ordinary schedule, by cause, shrinking gains 4.4 points and the remembered set-up 1.3. The last drain had already lost 1.8, by fewer hedges, packed bundles, and no wait of 3 s for a silent node's shell; those were not timed apart.
The start gains 1.3, by a second less of looking for the last cluster and a shorter rest at the usher. On the hard schedule it gains more, since a stop with a lost node now ends the lease too. **Those fixed delays are worth nothing at a site.**

The person was needed for [the slow node](bad-nodes.md#hangs-and-slow-nodes), which has been mended since.

Six trials at once took 25 cores, and lost 30.9, 56.2 and 55.0%, and with a small job 28.0, 53.5 and 57.6. The last was worse than without, since the rig started the keepers after the job had stopped, and they were paid for and not used.

After the fix for the slow node, four more trials ran on a machine whose host was busy: its cores waited for over a quarter of the time, and the pauses tripled. So only their counts can be trusted. The hard schedule needed no person, with or without a small job, and lost 56.5 and 57.3%. With a small job the ordinary one lost 37.5%, and the diskless one 58.0%.
**That last trial needed a person,** since a `kedge run` ended with status 2 near a change of allocation. Its log was not kept, and the cause is not known. The result was still the unbroken run's.

**What is left.** Spares alone are over half of the ordinary schedule's goal. On the hard one, the job waits 12 s for a node when it has no spare, loses the drain's lag with its first node, and reads the store five times. On the diskless one, 19 faults each cost a second or two that cannot be scaled. Kedge saves every 5 minutes in all of them, though Young's interval for the diskless schedule is about half of that.

## The release

Seeds 101 to 103 were new, and the code was that of "journal: tell of the tests that failed now and then". [The manual](../docs/reference/performance.md#a-whole-campaign) has the totals. `test/measure/campaigns.sh` ran six trials at once, which for each seed were 0.7.0 and 0.6.0 on the three schedules. These are percentages of node-hours.

| | Pauses | Redone | Noticing and waiting | mpirun again | Set-up again | Last drain | Agents' start | First restore | Small jobs | Spares |
|---|---|---|---|---|---|---|---|---|---|---|
| Ordinary | 1.2-1.5 | 2.3-2.8 | 2.2-2.6 | 1.2-1.9 | 1.1-1.3 | 1.8-2.0 | 0.9-1.0 | 4.3-4.4 | | 12.2 |
| With a small job | 1.2-1.3 | 2.5-2.6 | 1.9-2.2 | 0.9-1.1 | 1.0 | 2.8-3.0 | 1.3-1.8 | 0.1-0.2 | 2.2 | 12.1 |
| 0.6.0 | 1.0-1.2 | 1.8-2.5 | 2.4-2.9 | 1.0-1.7 | 2.4-2.5 | 10.5-10.9 | 6.9-7.3 | 3.8-4.2 | | 12.3 |
| SCR | 6.5-7.6 | 7.5-8.5 | 1.5 | 1.3-2.3 | 2.1-2.2 | 12.0-12.4 | | 9.6-10.2 | | 12.3 |
| Hard | 0.9-1.1 | 4.9-5.6 | 10.7-12.7 | 2.4-3.6 | 2.7-3.0 | -0.8 to 1.5 | 4.1-4.3 | 6.8-7.5 | | 12.3 |
| 0.6.0 | 0.6-0.7 | 3.9-5.3 | 6.2-12.3 | 1.7-1.9 | 3.6-3.8 | 8.9-11.9 | 13.6-15.4 | 7.9-9.2 | | 12.3 |
| Diskless | 0.9-1.2 | 5.8-7.3 | 7.0-10.2 | 3.7-5.2 | 3.2-3.7 | -0.4 to 2.9 | 0.9-1.0 | 7.3-7.5 | | 16.7 |
| With a small job | 1.0 | 5.6-6.7 | 6.1-9.6 | 3.0-3.2 | 2.8-2.9 | -0.9 to 3.2 | 1.3-2.1 | 0.2-2.4 | 2.1-2.5 | 16.5 |
| 0.6.0 | 0.5-0.6 | 4.3-4.9 | 6.9-9.4 | 2.6-3.1 | 4.6-5.3 | 14.2-17.3 | 8.9-10.1 | 8.8-9.6 | | 16.9 |

A negative drain is a flaw of the ledger. It credits all nodes that were given back to the last drain, but books a drain that follows a fault as waiting. The total is not affected.

**About 6 of the 15 points that were gained on the ordinary schedule are the agents' start,** which is a fixed delay and worth nothing at a site. The last drain gives 9, and the remembered set-up 1.3.

**Six at once was more than the machine bears unnoticed.** With four at a time, which kept 8 to 10 cores busy, a build of an hour earlier lost 28.0, 51.4 and 47.8% on the three schedules, and 40.1 to 44.5% on the diskless one with a small job. Those were other seeds. Its launches and pauses take two or three times as long with six. We had judged six to be harmless, since 0.1.0 lost 39% beside five lighter trials, as it had before. With eleven, a diskless trial with a small job lost 85 to 93%.

**SCR again ran only on a busy machine,** at a load of 100 to 600. It could not be brought to the quiet one. Three of its trials ran beside one of Kedge's, which lost 34.4% on the ordinary schedule, 56.9% on the hard one, and 54.8% on the diskless one with a small job. Only XOR was run, at Daly's interval. SCR's best figure on the ordinary schedule is still the 50.8% of the first round.

One of 0.1.0's three trials got stuck, and needed a person. We did not look into it.

### Why no term was attacked

Half of 0.6.0's loss is 23% on the ordinary schedule, and the spares take 12 of that. The gap is 7 to 9 points there, and 14 to 18 on the others. We found no small and safe change that comes near it.

| Term | What could be done | Why it was not |
|---|---|---|
| The first restore | It reads at the store's rate, and a small job takes it away | That is built. Its nodes and its hand-over cost most of the gain on the ordinary schedule. |
| An early stop | On the diskless schedule the job stopped 46 to 48 s before a limit of 144 s, and its drain took 14 s | The slack guards the last checkpoint against a slow store. |
| Work redone | A shorter interval | The ranks sleep, so the rig would show its gain and not its cost. |
| Noticing | Shorter waits for a silent node | They weigh 150-fold here, and at a site they prevent false verdicts. |

### The plan and the status

Each trial's own rates were fed to the plan, whose model had not seen these seeds. These are its errors in percent of the clock's figure.

| | Lost | Checkpoints and slow steps | Redone | Resuming | Allocations |
|---|---|---|---|---|---|
| Ordinary | -1 to 2 | 2 | -16 to 7 | -9 to -6 | 7 to 9 |
| With a small job | -3 to -1 | 3 to 5 | -12 to 16 | 0 to 7 | -12 to -6 |
| Diskless | 0 to 1 | -4 to 9 | **-28** to -5 | -1 to 4 | 0 to **24** |
| With a small job | -3 to -1 | 0 to 4 | **-21** to 5 | 1 to 2 | -9 to -5 |
| Hard | -17 to -13 | **-72 to -64** | **-28 to -24** | -6 to -3 | **-32** to -19 |

The plan has no slow node, no lost launcher and no allocation that ends early, so the hard schedule is beyond it. With the rates of seed 101 alone, it put the other two ordinary trials within 13%, except for the checkpoints, at 25 and 28%. Their pause is an input, and the host was busier during that seed. On the diskless schedule it then missed the work redone by 22 and 27%, and one trial's checkpoints and allocations by 48 and 34%.

`kedge status` had the work redone within 16%, and relaunches with waits within 10%. Changes of allocation were within 4%, but 22 to 41% too long with a small job, which we did not trace. Checkpoints were about half of the clock's, which takes the slowest rank of each step.

### The status 2

We read every source of that status in `kedge run`, and guessed wrongly. If keepers take the job back from an allocation that is slow to start, its agents become donors, and we thought that its launcher would then see its own nodes in the job and refuse them. But a status does not list donors. The script for that guess found [another failure](bugs/keepers-take-job-back.md), with status 3, which is fixed.

A panic of Go also gives 2, and so does a failed probe of the store. Neither was seen in 18 more diskless trials with a small job. Eleven of them shared one machine so as to starve, and two of those had the race detector, which found nothing. **The cause is still not known.**
