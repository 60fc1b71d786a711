# Judging a node by its host

## The problems

A model found three, in release 0.7.0.

- **The leader's silent rack** was noticed after 9 s among 1,024 nodes, and after 14 s among 2,048. Another rack took 3 and 6 s.
- **A silent leader** stopped the saves of 8,192 emulated nodes for 13.6 to 18.6 s, where a killed one took 3 s.
- **An agent that stood still for 2 s** cost a launch, which is 450 s of Halyard's job. Eleven scripts had a longer heartbeat for that reason.

## The causes

A new leader knew nothing of a node that had not come. It gave the stragglers 0.75 s once half of the nodes were back. If some were then missing in three racks, it took that for [a blip of its own](bugs/leaders-blip-evicts-healthy.md), and waited 9 s for all of them. Among thousands of nodes there are often such stragglers. And whatever its verdict, it logged the rack as down only once all living nodes had had time to connect, which is 4 s among 1,024 nodes and 8 s among 2,048. We first saw only the wait. A run on 1,024 agents then showed the event 5 s late, and it now follows the hail too.

The silent leader's time was in the election. An [earlier entry](two-thousand-real-agents.md) suspected the questions to the kernel about overdue sessions, and that guess was wrong. In a trace, the next leader stood 7.7 s after the fault, two terms later, and had saved 1.7 s after that. Each seat stood once. A try fails if another seat has yet to miss the leader, or has a longer log, and Raft then waits 2 to 4 s before each further one.

The stall was known, and [left alone](judging-a-death-once.md): from outside, a starved agent is the same as a frozen one. But the two mistakes do not cost the same.

## The design

**The host decides.** A kernel answers however starved its processes are. The end of a session shows whether the host still acknowledged, and the catalog now has each member's address, so that a new leader can hail those that have not come. The store log does not list the addresses.

| The host | The verdict |
|---|---|
| refuses the connection | Lost, as before. |
| is silent | Lost, as before. Only such hosts count towards a blip. |
| answers | Awaited, and hailed again at each heartbeat. |

While more than 256 nodes are away and others are still arriving, only the last leader's rack is hailed. Thousands of calls would hold up the very nodes that are on their way. The election and the time since count towards a hail's silence, but a hail lasts 0.75 s at least. The last leader gets 0.3 s, since the voters have borne its silence already.

**The patience** is a tenth of what a relaunch would cost: the last launch's time, as the timesheet has it, and the work that no checkpoint holds. That is 45 s for Halyard. So a real hang costs a tenth more than it did. The restore is left out, or a cold one of 33 minutes would set the patience for the warm ones. It is 10 s at least, and 100 s at most. Each hail leaves a connection in the stalled agent's queue, which on older kernels holds 128.

A stall is not an outage until a node's stalls add up to the patience. Otherwise the second stall of 2 s would make it sick, and cost the launch after all. A job that fails or hangs while a node is down does without that node at once, and is not blamed.

**Seats stand again.** They take turns until there is a leader, in rounds that grow by half. A seat that has nearly missed the leader hears another's bid, so the first in turn wins though its clock is a tick out. That is the one to which the nodes have shaken hands beforehand.

| Option | Why not |
|---|---|
| A longer wait for stragglers | Every lost leader would pay for it, and no length suits every size. |
| Call the last leader's rack lost if none of it has come | It is a guess, and wrong in racks of two. It leaves the stalls too. |
| The peers' soundings as witnesses | They stop when a process is starved. |
| Keep a stalled agent's session open | Saves and drains would wait for a stalled spare or partner. With no session, the others go on without it, and only the launcher waits. |
| Wait as long as the whole relaunch costs | No stall could then cost more than twice the best choice. But nothing shows that stalls of minutes end, and each real hang would cost double. |

The simulation caught one mistake. A refused hail first ended the time to regroup, so an agent that was started again just afterwards was lost to a leader of 0.3 s.

## Results

`test/measure/recovery-at-scale.sh` struck the leader and 31 nodes beside it among 2,048 agents, in turns on one machine of 32 cores. Its host was busy, and kept the processors waiting for 180 to 1,150 s in each run. This build still gave that rack a full hail of 2.75 s after the election.

| Seconds | Release 0.7.0 | With hails |
|---|---|---|
| Until the launcher had given up the whole rack | 10.1, 4.4, 4.1 | 6.3, 6.3, 5.9 |
| Until the job had saved again | 18.0, 18.1, 13.0 | 11.5, 15.4, 12.8 |

So the long wait was gone, but **the verdict came 2 s later** whenever 0.7.0 had no stragglers. The election therefore now counts towards the hail, which was not timed at this size. In the most starved run, the launcher twice got no answer from the new build for many seconds before the fault. We did not trace that. With 288 agents, the job had saved again after 3.4 s.

`kedge bench control --nodes 8192 --rack-size 128 --cores 1 --repeats 2` ran in turns on a quiet machine.

| Seconds | Release 0.6.0 | Now |
|---|---|---|
| From the leader's death to saved | 2.79, 2.49, 3.22 | 2.82, 2.83, 2.84 |
| From its silence to saved | 10.2, 9.9, 14.0 | 12.4, 9.4, 9.0 |
| From the last copy to saved; until all have heard | 0.82, 0.62, 1.00; 1.19, 1.20, 1.41 | 0.74, 0.70, 0.75; 1.23, 1.14, 1.32 |
| All connected | 11.9, 9.6, 12.5 | **17.0, 14.4, 15.8** |
| Living nodes called down | 0 | 0 |

So a lost leader costs what it did in 0.6.0 again. But a silent one should cost only 3 s more than a dead one, so the seats' turns were not the whole cause.

A trace of Raft showed the rest. The benchmark's second fault comes before the first leader's seat is filled, and the nodes had been told to stand by that dead voter. So all 8,192 shook hands with the next just as it stood, its own messages waited 0.8 s, and two other seats split the vote. Voters that are down now come last. These are three more runs in turns, with `--repeats 1`. No living node was called down.

| Seconds | Release 0.6.0 | With that order |
|---|---|---|
| From the leader's death to saved | 3.47, 2.74, 3.55 | 2.29, 3.42, 3.74 |
| From its silence to saved | 15.6, 13.4, 9.6 | 6.2, 6.1, 6.1 |

With that order in clusters of every size, seed 5 of `TestLittleMemoryCostsOnlyTime` took another course, and ended with a restore that found no memory beside an earlier allocation's copies, for good. The order matters only where nodes stand by, so it is used only there. **That stall is not traced.**

## Tests

`stalled-agent-costs-launch` stalls a follower and then the leader. The simulation requires that no node is lost within the least patience while its host answers, and catches two planted bugs. `hails_test.go` has the rest, and `election_test.go` the seats' turns. The eleven scripts have the default heartbeat again.
