# Keeping the agent off the ranks' cores

**Problem.** With 16 idle cores, the steps after a checkpoint lost 125 to 190 ms, and VeloC's lost nothing. Half the peers'
runtime lost was out of reach: Kedge's whole cost was above VeloC's pause.

**Wrong guesses.** The agent's work was blamed first: the cipher, copies, wake-ups ([transfer.md](transfer.md)). Nice 19 gained
nothing either. Both looked at how much the agent did, and neither at where. The benchmark bound nothing, so eight agents
with sixteen busy threads each shared one scheduler with eight ranks. Linux wakes a thread near its waker, and this kernel
is also set to pack threads onto few virtual cores. Ranks meet at a barrier, so whichever was pushed aside delayed all.

**How we knew.** Giving each simulated node cores of its own, and each rank one of them, took cow's cost from 418 to 28 ms
with no change to Kedge (4 x 256 MiB, one run each, other work running). Real nodes are like that, so the benchmark now binds,
for every system. It left the question of what happens inside one node with many ranks.

**Options.**

| | For | Against |
|---|---|---|
| Nice 19 | One call | No gain measured. With no spare core a save takes many times as long. |
| `SCHED_IDLE` | Needs no knowledge of the ranks | Not built: an ordinary user cannot leave that class again, and ranks that spin in MPI would starve saves and heartbeats |
| Priorities for the copying threads alone | Leaves heartbeats alone | Not built: the Go runtime's locks and collector would invert them |
| A flag that names the agent's cores | Simple | `taskset` does that already, and it must be kept in step with the launcher's binding |
| **Read the ranks' affinity, and move the whole agent** | No privilege, no setting, and it can be undone | Needs a rule for ranks that are not bound to cores |

**The rule.** The agent takes the cores that no computing rank may use. Open MPI binds to sockets by default, which leaves none.
Then the agent leaves each rank one core of its set and takes the rest, and the kernel moves the ranks out of its way. With 5 ranks
of 128 MiB roaming over each node's 7 cores (`costs --ranks 10 --nodes 2 --size 128MiB --spare-cores 2 --roam`), that cut the cost
from 524 and 382 ms to 194 and 92, in alternate runs on a loaded machine. It applies only if ranks fill half of the cores: fewer
probably have many threads, or share the machine with other agents, which would all crowd onto the same cores.

A rank that waits or restores gives its core up. The first version fixed a push's streams at its start, while the agent still had one
core, and a save that ranks waited for took 670 ms; following the cores as they come made it 329.

**The limit of 10 GiB a spare core** is reasoned, not measured at that size. One core saves about 0.55 GiB a second, its share of
receiving included (768 MiB kept one busy for 1.4 s). At the limit a save takes 18 s, which with a failure every 3 hours costs
0.17% of the run. At 40 GB on one core it would cost more than sharing the ranks' cores for a few seconds.

**Result.** With 8 ranks on a quiet machine, cow costs 75 ms against VeloC's 170, and a whole job loses 6.0% against 12.1%. The peers' threads
are put on the spare cores too: a review pointed out that SCR's had inherited the rank's one core.

**With no spare core, the order of work matters.** The first full comparison gave cow a cost of 1,738 ms there, and copy 702. The agent
hashed and sent each chunk as the rank's write faults copied it, on the same core, and a profile showed ranks spinning at their barrier.
Holding that work back until the shard is copied, as was done already with a spare core, gave 604 ms against copy's 544.

The limit of 10 GiB has since gone: see [free-core.md](free-core.md).
