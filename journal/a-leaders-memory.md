# A large leader's memory, and its rounds

## Problem
A leader of 8,192 nodes took over 560 MB, and promise 7 allows 384 MiB, which is 402 MB. We had blamed the catalog. A profile showed 172 MiB of live heap, of which TLS had 45,
and 130 to 150 MiB of stacks: two goroutines for each link. Go's collector then let the heap double.

## The floor
TLS keeps about 7 KB for a link, or 55 MB in all. A send takes 20 us, so [telling all nodes](a-leader-on-one-core.md#the-floor) takes 0.16 s, and heartbeats 28% of the core.

## Changes
What each gains by itself is from single profiles on a loaded machine, or from arithmetic.

| Change | Gain |
|---|---|
| No goroutine writes for one link. One for each core goes round, and only a link that is full gets its own. A link waits for its next message in a new goroutine. | Stacks fell from 130-150 MiB to 16. To grow them again took 7% of the leader's time, so that is now done in one step, which was not timed. |
| Links share their buffers. | Up to 11 MiB. |
| The leader collects garbage before its heap passes 256 MiB. | The heap's goal fell from about 350 MiB to 255. It collects about twice as often. |
| Records share their bundles' ranks and holders. | About 130 bytes a bundle, by arithmetic. |
| Orders that tell of a save are not compared with the last. | Comparing was 45% of working out the orders. Not timed alone. |
| Voters get their heartbeats first, and a node with a standby link asks nothing until the election is over. One that has used the link up makes another. | Not timed alone. See below. |

| `kedge bench control --nodes 8192 --rack-size 128 --cores 1 --repeats 3`; a quiet 32-core VM, three alternating runs | 39784940 | Now |
|---|---|---|
| Leader's peak, MB | 563, 565, 575 | 350, 356, 367 |
| Last copy until the first node hears "saved", s; nine saves | 0.51-1.45, median 0.78 | 0.43-1.11, median 0.73 |
| Until all have heard, s | 0.69-1.76, median 0.96 | 1.00-1.88, median **1.57** |
| A restore's plan, s | 0.98-1.36, median 1.12 | 1.04-1.83, median **1.37** |
| Leader's CPU for a checkpoint, s | 4.7, 4.2, 4.6 | 4.9, 5.5, 4.5 |
| Leader killed, to saved, s | 3.9, 3.4, 3.3 | 2.5, 3.1, 3.1 |
| Leader frozen, s | 11.6, 14.6, 14.1 | 9.8, 14.4, 12.2 |

The memory has a price: the last node hears of a save 0.6 s later. Probably that is because a round gives way after each 2 ms, and a step only after 10. Longer turns were not tried.
The goals of 0.5 s and 3 s are still missed. The average load with one checkpoint a minute was not measured again.

## What failed
The first version took 9 s over a killed leader. Heartbeats went in a new order each time, so nodes doubted a healthy leader, and each doubt used up a standby link for good. The deputy had 1,790 of 8,192 left.

A trace of a frozen leader showed the deputy miss the election by one tick, and then stall for 2 s. Another voter won, with which no node had shaken hands. We expected the last change in the table to cure
that, but the gain is within the noise, and it was not traced again. In the same trace, one of the successor's steps took 3.4 s among the handshakes.

In three traced saves, the commit came 0.5 to 0.8 s before "saved". Of that, 0.25 to 0.54 s was the one step that works out all nodes' orders. Orders with a shared part that is encoded once would be the next thing to try.

## A killed rack
A local cluster's ranks started one at a time, and each start copied the list of all nodes. They now start eight at a time. Ranks on other hosts start as before.
In one run of 384 agents on a loaded machine, the relaunch then began 0.58 s after the kill, the restore ended at 0.90 s, and the save at 1.26 s.

| `test/measure/resume-at-scale.sh`, 1,024 agents; the same kind of VM, three alternating runs | 39784940 | 7a591a43 |
|---|---|---|
| Start, to the first save, s | 4.1, 2.8, 2.7 | 1.8, 1.7, 1.7 |
| Killed leader, s | 1.6, 1.3, 1.4 | 1.5, 1.3, 1.3 |
| Killed rack, s | 3.9, 6.0, 7.5 | 3.0, 3.4, 3.0 |

That meets the goal of 4 s. The second column has all the changes between those commits, so it does not show this one alone.
