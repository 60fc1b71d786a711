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
A *march* begins at a call, on a node whose ranks spin on every core, and none of which waits for the agent. Its period follows only from the state's size and the time since the last call, which are alike on all nodes. So no message was added.
It is the longest with which the sockets can move the bytes in half of the march, and the march lasts 24 s, or three quarters of the interval. What is then left goes as it did before, which bounds the harm of a starved agent or of small sockets.
A repair does not march.

**It costs time to saved on a fast link.** A core moves about 6 MB at a beat, so 312 MB that pack to half take about 6 s, however quick the link is. With a failure every 3 hours, each second more loses 0.01%.
The sockets take up to 14 MB of the kernel's memory for each core, where they took 7. The agent's scratch has the same bound, and comes nearer to it.
