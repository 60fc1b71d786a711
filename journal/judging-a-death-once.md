# Judging a death once

## The problem

The leader ended a node's session, and the launcher then began five timers of its own: for a new dial, for a new leader, for stragglers, for several racks at once, and for sick racks. It knew less than the leader. So an agent whose port refused connections could be waited for 9 or 30 s.

Heartbeats that had once been late added up to 15 s for minutes afterwards, also for a node that had lost its power. That is our reading of the dead rack which was called sick and waited 17 s: its sessions lived on by the leeway, while the soundings already showed it cut off. No trace of that run was left.

## Measuring first

`kedge status` now divides the last recovery into stages. The leader books them in the timesheet, from what `kedge run` says of its launch. At first a launch of 192 ranks showed as 0 s, since the launcher makes no poll while it starts them. It now speaks at each change.

The campaign has a `drill` of fifteen faults for an outside clock, and `test/measure/recovery-at-scale.sh` strikes 2,048 agents.

| Stage | Its floor | Why |
|---|---|---|
| Noticing a killed agent | About 1 ms | The kernel resets the session, and refuses the next connection. |
| Noticing a silent host | A heartbeat, and as long as a living host may be silent | A second heartbeat each second would cost full nodes 0.06% of their runtime, and gain 0.25 s in three hours. |
| Replacing | The time to kill the old ranks | |
| Choosing | One Raft entry and its confirmation | |
| Reading | The spare's bytes on its link, less the launch | |

## The design

**One verdict.** The leader calls a node that is down *missed*, *awaited* or *lost*, in `triage/deaths.go`. The launcher only knows whether its job runs, and so whether an awaited node is worth waiting for. It keeps one hold of its own, after it has itself been suspended.

**Hailing.** The leeway is there for two things: a process that is starved, and a TCP connection that keeps losing one packet. A kernel answers however starved its processes are, and a new connection has no back-off. So when an answer is overdue and the session's bytes are not even acknowledged, the leader opens 24 connections over one second. If none is answered, the session ends with no leeway. A healthy or merely busy cluster makes no such call, and an idle node wakes no more often.

Deep queues delay new connections too. So hails have a leeway of their own, by the same rule, which only hosts that answered late can raise.

| Option | Outcome |
|---|---|
| A smaller or shorter-lived leeway | Not built. [It was sized](failure-detection.md) to end 45 false deaths. |
| The peers' soundings as witnesses | Not built. They need four beats to call a path cut, and stop when a process is starved. |
| Only the session's acknowledgments | Not built. One connection in back-off is the very case that the leeway is for. |
| No wait at all for an agent that has ended | Written, and dropped before it ran. The 0.3 s also let the rest of a rack follow, and one needless launch costs a site a minute. |
| A roll call in place of those 0.3 s | Not built. It would gain 0.25 s, for 2,048 more messages at each death. |
| The same second for 2,048 nodes | Not built. A needless relaunch costs Halyard 450 s, so 2 s less pay only if the network falters for that long at fewer than one fault in 200. The wait grows to 3 s there, and to 6 s at 4,000 nodes. |
| Less patience with a frozen agent | Not built. From outside it is the same as a starved one. |

## What went wrong on the way

- The first hail took the end of its own session for a late answer. Two dead racks would so have raised the leeway for all. Reading found that.
- The simulation's new check failed on 2 seeds of 100. We first blamed the rule, which dated the time for a new dial from an older absence, and mended that. The seeds still failed: the check had counted sessions that the leader never admitted.
- In 1,000 further seeds, two beside a lossy rack had a dead node awaited for 15 s. The simulated peers went on hearing a dead node's soundings. We first allowed 31 s in such worlds, and a model that checked the change refused it as weaker. The peers now hear no dead node, and the limit stands.
- Seed 157 beside a lossy rack failed, since a node that had lived behind a partition was killed 50 ms before the check. The check now also gives the leader 2.5 s from the death itself, which is how old the peers' word can be. A model that had not written this confirmed it.
- A leader's own blip could still [cost a healthy node its ranks](bugs/leaders-blip-evicts-healthy.md#it-came-back).
- The first runs at 2,048 agents showed no gain. That machine had no `nft`, so the nodes were only frozen. The script now requires it.

## No living node is evicted

The simulation checks after each step that a living node has had its time to connect, and that a dead one is not awaited for good. It catches a planted bug of each kind. A unit test makes 20,000 hails while a third of all packets are lost each way, and none fails. Twelve `grey-*` scenarios and the 51 scripts that lose nodes under `kedge run` passed at a load of 25 to 100 on 32 cores. In the 1,000 further seeds no living node was called lost early.

A job of 64 ranks and 72 agents was held to two cores, beside 8, 16, 32 and then 64 spinning processes, for 40 s each. No node went down. A model that had not written the change tried 28 strains on each build: stops of up to 2 s, cuts of up to 2.2 s, losses of 2 to 30% and queues of 2 s. The old and the new build each called one living node lost, the leader or its neighbor at 20 to 30% loss. That model also found two guards with no test, which now have one.

The scenario `silence-after-stalls` cuts one node off as another's agent freezes, and requires that the first is lost well before the second. It shows nothing if the machine is so busy that the stalls end the sessions, and so it missed its planted bug in CI. A test on a simulated clock now catches that bug.

## Results

These are seconds from the fault to the restored state, less the launch and the set-up, on a quiet machine of 32 cores. Each build ran four drills side by side, once, so a cell is the median and the worst of 20. "Before" is the commit "run: tell the leader at once of each stage of a relaunch".

| 64 nodes | Before | After | Target for the worst |
|---|---|---|---|
| A node or a rack is killed | 0.69, 0.91 | 0.70, 0.86 | 1.5 |
| Silent | 2.44, 4.13 | 2.54, **3.47** | 3 |
| In mid-save | 0.93, 2.59 | 0.97, 2.77 | |
| In mid-save, on links that need 2 s for a node's state; with the bytes | | 3.22, 5.54 | 5, without the bytes |

**On a quiet machine the change gains nothing in the median.** The earlier figures of 2.5 to 7 s were mostly the launch and the load. The worst silent node misses its target, with 3.28 s of noticing where 2.6 is the design's most. We did not trace that; one of 20 samples in each build shows no gain either.
On the thin links, the worst noticing in mid-save was 3.8 s, and the worst restore 3.1 s, which is about what the largest shard needs. Over all faults there, the worst was 6.8 s, with a restore of up to 4.2 s.

With 2,048 agents on that machine, there is one run of each fault, and not twenty.

| 2,048 agents | Noticing | Replacing | Reading | In all | Target |
|---|---|---|---|---|---|
| A killed node; a killed rack | 0.80; 0.38 | 0; 0.55 | 0.54; 0.47 | 1.3; 1.4 | 3 |
| A silent node; a silent rack | 3.96; 4.76 | 0.49; 0.52 | 0.40; 0.41 | 4.9; 5.7 | 6 |
| A silent node, after late heartbeats | 4.17 | 0.49 | 0.60 | 5.3 | 6 |
| A frozen node; a frozen rack | 7.9; 7.7 | 0.6 | 0.8; 0.6 | **9.3; 8.9** | 6 |
| A frozen node, after late heartbeats | 11.6 | 2.0 | 0.7 | **14.2** | 6 |

The build before took 11.2, 9.8 and 12.8 s for the frozen ones. It looks at nothing that would tell them from silent ones, so that is the hail's gain by inference: 4 to 7 s. **A frozen agent still misses the target.**
A node that was killed just as the lead moved to a spare took 3.4 s before and 5.3 s after, in one run each, since a new leader waits for stragglers. The script now waits until the lead has moved.
In both builds, the frozen node after late heartbeats cost one more launch. Its log was not kept, and it did not happen with a silent node.

The recoveries of 26 and 37 s in [the leads](leads.md) did not come again. The scenario `watch-prunes` took 3.5 s after a cut rack, twice, and the worst of the ordinary campaigns' recoveries was 4.7 s. A dead rack that kept its leeway would fit both, but that is a guess.
