# A march

**The question, written before the runs.** The worst of [96 machines](full-nodes-on-96-machines.md) gives its agent 1.1 to 2.5 s of each core in a save, and the job loses 9 to 14 s.
At which moments are the machines held, and by what? Which design brings the job's loss within twice the worst machine's? One machine cannot say: its cores share a clock, a tick and a host, and its network takes no core.
Four machines rehearse, 24 choose, and 96 confirm in turns with 0.7.0. A model made these decisions.

The machines and the command are those of that entry. Unless it says otherwise, a figure is the time for which an agent held any rank's core, which is a little more than a replay at 1 ms loses.

## Why the job lost so much
We drew every rank's gaps on 24 machines, one row for each, and folded them by the beat.

- **The clocks were aligned, and a usual beat took 2 ms.** Yet some agent held some core in at least three in ten of the moments at every phase of the beat of 1/16 s, in the second of two saves.
- **Each node chose its own tempo.** Every new stream, hedge and file began on short beats, and so did a drain whose store had hiccuped. Some node was always on one.
- **A beat had no end.** A worker that shared its core with the tunnel went on for 20 to 60 ms.
- **A drain that met a save could hold all of a node's cores for up to a second.** The save took the buffers from which the drain had lined up chunks. Those were then read one by one, while the other workers spun. We inferred that from the code and a profile, and the blocks went with the fix.
- **Any beat at all is dear on these machines.** Hosts stop single cores, and whole guests, for about 10 ms at a time. If an agent wakes in such a gap, the benchmark charges it with all of it.
  We laid ideal beats over the records' gaps in which no thread ran, and overlaid four saves to stand for 96 machines:

| An ideal beat | Costs 24 machines, ms | Costs 96, ms | Share of the time, on 96 |
|---|---|---|---|
| 2 ms, 16 times a second | 11 | 19 | 31% |
| 4 ms, 8 times | 13 | 21 | 17% |
| 8 ms, 4 times | 17 | 25 | 10% |
| 32 ms, twice | 38 | 45 | 9% |

So what a save costs is mostly the *number* of its beats. We had expected overruns to matter most, and they came second.

**What changed since 0.6.0.** In one turn on 24 machines both releases held the job for 5.3 s in a save. But 0.7.0's pause was 0.3 s longer, and its save took 12.6 s against 8.2, since [one tempo for a node](an-even-beat.md#one-tempo-for-a-node) keeps streams waiting.
It has less work for each core, 0.32 s against 0.52, and more seconds in which to be unlucky. That fits the runs on 96, where its saves were 2 to 3 s longer, but one turn does not prove it.

## Two designs
Both take the choice of the period away from the workers. **A hard end** stops every worker some time after the beat. **Long beats** come four times a second, with two streams for each core, so that the sockets still hold what a link carries meanwhile.
Commit 0757ade6 has both, with switches. We did not build a common wait for the slowest node: it would last as long as the slowest link needs, and the pause is promised to be short.

These are seconds for which 24 machines were held in a first save and in one beside a drain. Each group of rows had its own machines.

| | First | Beside a drain | Seconds to saved |
|---|---|---|---|
| 0.7.0 | 3.6 | 5.5 | 11; 13 |
| A hard end of 4 ms, at 16 beats a second | 3.3 | 5.9 | 12; 13 |
| Long beats | 2.0 | 4.3 | 10; 10 |
| Long beats with a hard end of 16 ms | 1.4 | 3.6 | 9; 10 |
| | | | |
| 0.7.0 | 4.1 | 5.3 | 14; 13 |
| Both designs, with the drain mended and on the same beats; three trials | 1.9-2.4 | 2.1-2.9 | 10-17 |
| The same with no hard end | 2.0 | 2.5 | 12; 11 |
| | | | |
| Both, with the longest beat straight after the burst, more scratch ready and one stray timer less; twice | 1.6, 1.8 | 1.8, 2.0 | 10-20 |
| The same without [credit](an-even-beat.md#giving-a-worker-its-core); twice | 1.9, 1.8 | 2.4, 1.8 | 12-17 |
| Without credit or a hard end | 2.0, 2.1 | 2.9, 2.3 | 13-18 |
| Without credit, and an end of 10 ms | 1.6, 1.7 | 4.3, 2.0 | 12-41 |

A hard end alone gains nothing, so long beats won. On top of them it gains about a fifth, and it stays. The save of 41 s had one slow pair of machines, which was as slow after the march had ended.
Credit gains a save little now, but a drain's six seconds cost 0.12 to 0.13 s with it, and 0.14 to 0.28 without. So it stays too.

## The rule
A *march* begins at a call, on a node whose ranks spin on every core, and none of which waits for the agent. Its period follows only from the state's size and the time since the last call, which are mostly alike on all nodes.
It is the longest with which the sockets can move the bytes in half of the march, and the march lasts 26 s (24 in the runs), or three quarters of the interval. What is then left goes as it did before, which bounds the harm of a starved agent or of small sockets.
A repair does not march.

As first built, a receiver took its beat from its own state. A model that tested it had a node of 500 MB send to one of 50, and with a call every 6 s, each save outlasted the interval.
So each chunk now names the longest beat that its sender can bear, and calls that are under 10 s apart have no march. The runs below were made before that, with nodes of one size.
Afterwards one more turn on 4 machines held them for 1.0 and 0.9 s, against 1.5 and 1.9 in 0.7.0. Its saves took 10.8 and 8.9 s, against 7.6 and 5.9.

**It costs time to saved on a fast link.** A core moves about 6 MB at a beat, so 312 MB that pack to half take about 6 s, however quick the link is. With a failure every 3 hours, each second more loses 0.01%.
The sockets take up to 14 MB of the kernel's memory for each core, where they took 7. The agent's scratch has the same bound, and comes nearer to it.

## The confirmation
Groups of 4, 24 and 96 machines ran at once, each with three turns of this build and of 0.7.0. Every restored word was right. These figures are replayed at 1 ms, as the benchmark reports them.

| Each turn | 4 | 24 | 96 |
|---|---|---|---|
| Lost with the drain resting, % | 1.0, 1.1, 1.0 | 2.0, 1.8, 1.8 | **2.5, 2.2, 2.9** |
| 0.7.0 | 2.1, 1.7, 1.7 | 2.8, 2.7, 2.4 | 4.0, 3.6, 4.1 |
| With the drain running | 1.5, 1.4, 1.0 | 3.1, 2.4, 2.2 | 4.8, 3.9, 5.8 |
| 0.7.0 | 3.7, 2.7, 3.0 | 3.6, 4.0, 3.1 | 5.6, 6.7, 8.3 |
| At 20 ms, resting | 0.9, 0.9, 0.9 | 1.6, 1.4, 1.4 | 1.9, 1.6, 2.3 |
| 0.7.0 | 1.8, 1.4, 1.4 | 2.1, 2.0, 1.8 | 2.9, 2.5, 2.8 |
| Seconds to saved | 11, 12, 12 | 14, 17, 20 | 12, 13, 15 |
| 0.7.0 | 14, 11, 12 | 18, 11, 11 | 13, 10, 14 |

**The target of 2% on 96 is missed.** These machines were kinder than those of the earlier runs, on which 0.7.0 lost 4.5 to 6.8%.

| Where the time goes on 96; means | 0.7.0 | Now | Limit, and how it is counted |
|---|---|---|---|
| The slowest rank's pause, s | 0.45 | 0.51 | 0.3: the burst on a usual machine |
| A save's slowdown, s | 6.1 | 2.1 | 0.5: what the worst machine's agent takes of each core |
| The median machine alone is held for, s | 0.73 | 0.46 | 0.24: its agent's share of each core |
| The worst machine alone, s | 2.0 | 1.1 | 0.5 |
| A checkpoint, % of 5 minutes | 2.2 | 0.9 | 0.3 |
| Idle agents, % | 1.1 | 1.1 | 0.12: one wake of 0.4 ms on each machine, laid over the hosts' gaps |
| A running drain, % | 3.9 | 3.0 | 0.1: the median agent's share of each core |
| The drain with its rest, % | 0.7 | 0.6 | |

The pauses were 0.43 to 0.64 s against 0.43 to 0.47, and on 4 and 24 machines they were no longer than 0.7.0's. By wall time a checkpoint costs the median machine 3.1 to 3.2 s in both builds, since that counts the tunnel and no waiting for others.

**A save costs four times what it takes from each core of the worst machine,** where the target was twice. It is about twice the time for which that machine alone is held.
On 24 machines, about four tenths of the loss lay in the 16 ms of the beats, and a quarter in the 23 ms after them. We take that for workers that had lost their cores, or that a host had stopped. Another quarter was the first second, and an eighth lay anywhere else.
The slowest link sets the number of beats, and one beat costs 96 machines about 40 ms.

## Idle agents, which are now the largest part
On 24 machines, every node woke on the beat for about 0.55 ms. The heartbeats and their answers then took 15 ms to cross the tunnels, and some rank was held for most of that time. On 96 the leader's machine alone is held for 6 to 9 ms a second, which is half of the job's loss. A job with a spare has its leader there.

| Tried | Result |
|---|---|
| Sounding in the heartbeat's own wake, and not on a timer | 24 machines were held for 148 ms in 15 s, against 107 and 123. One trial; not committed |
| The same, and a leader with one thread | 212 ms |
| Reading all heartbeats 16 ms after the beat, and all answers after 32, with the sockets' low-water marks raised meanwhile (b3c3cda2) | On 96: 1.3, 1.4 and 1.7%, against 1.0, 0.9 and 1.3. On 24: 0.7 to 1.1 against 0.8 to 1.0. Taken out |

We had expected the third to halve the cost. It makes three moments of one and adds a wake to each node, which may be why it lost; we did not trace that. **Idle agents cost what they did.**

## One machine
These are three turns on 32 cores, with the shapes of the performance page. **The target of 0.35% is missed, and the total shows no gain.**

| | 0.7.0 | Now |
|---|---|---|
| Lost with the drain resting, % | 0.66, 0.61, 0.56 | 0.77, 0.58, 0.52 |
| A first save's slowdown, ms | 835, 598, 530 | 436, 399, 383 |
| A later save's | 803, 591, 709 | 1,265, 841, 562 |
| Its seconds to saved | 13, 6.8, 20 | 21, 23, 20 |
| The agents' memory, in states | 1.09 to 1.10 | 1.16 |

We take the long saves for the shared disk, which at times falls to 0.5 GB/s, but did not record its counters. All of this build's later saves were long, and we have not ruled out that it brings that on. Those outlast their march, which is only 10 s here, since the benchmark's two calls are 13 s apart.

## The plan
It prices a save by the march's beats, and no longer multiplies that by the slowest node's pace. The power for idle agents and the drain went from 0.65 to 0.55, to suit these runs.
At 1 ms it gives 1.2, 1.7 and 2.5% with the drain resting, where the means were 1.0, 1.8 and 2.5. That is a fit and no check, and it uses doctor's rates from the earlier machines.
