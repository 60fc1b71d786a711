# Judging a node by its host

## The problems

A model found three, in release 0.7.0.

- **The leader's silent rack** was noticed after 9 s among 1,024 nodes, and after 14 s among 2,048. Another rack took 3 and 6 s.
- **A silent leader** stopped the saves of 8,192 emulated nodes for 13.6 to 18.6 s, where a killed one took 3 s.
- **An agent that stood still for 2 s** cost a launch, which is 450 s of Halyard's job. Eleven scripts had a longer heartbeat for that reason.

## The causes

A new leader knew nothing of a node that had not come. It gave the stragglers 0.75 s once half of the nodes were back. If some were then missing in three racks, it took that for [a blip of its own](bugs/leaders-blip-evicts-healthy.md), and waited 9 s for all of them. Among thousands of nodes there are always such stragglers.

The silent leader's time was in the election. An [earlier entry](two-thousand-real-agents.md) suspected the questions to the kernel about overdue sessions, and that guess was wrong. In a trace, the next leader stood 7.7 s after the fault, two terms later, and had saved 1.7 s after that. Each seat stood once. A try fails if another seat has yet to miss the leader, or has a longer log, and Raft then waits 2 to 4 s before each further one.

The stall was known, and [left alone](judging-a-death-once.md): from outside, a starved agent is the same as a frozen one. But the two mistakes do not cost the same.

## The design

**The host decides.** A kernel answers however starved its processes are. The end of a session shows whether the host still acknowledged, and the catalog now has each member's address, so that a new leader can hail those that have not come. The store log does not list the addresses.

| The host | The verdict |
|---|---|
| refuses the connection | Lost, as before. |
| is silent | Lost, as before. Only such hosts count towards a blip. |
| answers | Awaited, and hailed again at each heartbeat. |

While more than 256 nodes are away and others are still arriving, only the last leader's rack is hailed. Thousands of calls would hold up the very nodes that are on their way. The time since the leader began counts towards a hail's silence, but a hail lasts 0.75 s at least. The last leader gets 0.3 s, since the voters have borne its silence already.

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

On a busy machine, with 288 agents, the job had saved again 3.4 s after the leader's rack fell silent.

## Tests

`stalled-agent-costs-launch` stalls a follower and then the leader. The simulation requires that no node is lost within the least patience while its host answers, and catches two planted bugs. `hails_test.go` has the rest, and `election_test.go` the seats' turns. The eleven scripts have the default heartbeat again.
