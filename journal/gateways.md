# A store with several gateways

## Problem
2,048 real agents drained 100 MB each to 32 stripes of 45 MB/s with a knee of 4. That took 350 s, where the rate allows 142 s: 41%. Each node reached the store at one stripe's address.
The tuner climbed from 30 slots to 345, while the store took about 740 MB/s on every rung. 1,384 of 3,417 uploads were hedged or shed.

The tuner was the first suspect, but no number of slots would have done.

- **A stream was up to 8 requests,** since it sends that many parts at once. So one stream alone was past a stripe's knee, and two got 50% to 70%.
- **Streams were placed blindly.** With as many streams as stripes, half of the stripes idle. With more, they gather on whichever stripe has the most, since that is the slowest. Bundles took from 2.6 s to 118 s in one drain.
- **The hedge then took each stream on a crowded stripe for a slow node,** since it compared it with the fastest stream of all.

## Choice
An agent says at which address it reaches the store, as a hash. The leader gives each gateway its share of the slots, by its nodes, and begins with three for each.
A gateway whose own nodes have no bundle left takes those of which they are the other holder. Readers' turns are shared out in the same way.

The leader also says how many requests each stream may have under way. Up to 5 streams at a gateway have one each. From there it rises evenly to all 8: at 9 streams for a lone gateway, which begins there as it always did, and at 40 for one of several.
Four streams with one request keep a server busier than one with four, which got 85% on the cluster: it pauses between two bundles.

A hedge compares a stream with the median of those beside it.

These are single runs of real processes on one busy machine, with four stripes and a knee of 4.

| | Agents, and MB each | Drain | Aborted uploads | Cold restore |
|---|---|---|---|---|
| Before | 32 of 60 | 49% | 29 | 49% |
| Shares, with requests by the square | 32 of 60 | 82% | 0 | 93% |
| By the cube | 40 of 70 | 95% | 0 | 89% |

With the square, the tuner's first look upward gave each of 5 streams two requests, and the store fell to 72% for the rest of that short drain.

## The tuner, in a model
`stripes_test.go` has 2,048 bundles of 100 MB on 32 stripes of 45 MB/s, unless a row says otherwise, and saves that take two thirds of each link half of the time. These are the mean shares of the store over ten seeds, with the worst in brackets.
Each column adds one change to the last.

| | By the cube | A look that does harm ends early | Requests rise evenly | Look down at once if above is worse |
|---|---|---|---|---|
| A knee of 4 | 95 (95) | 95 | 95 | 95 (95) |
| No knee | 96 (96) | 96 | 96 | 96 (96) |
| A knee of 2 | 77 (73) | 80 | 80 | 85 (80) |
| Links of 30 MB/s | 75 (74) | 85 | 86 | 86 (82) |
| 8 stripes of 400 MB/s, and 10 MB/s a request | 89 (88) | 89 | 90 | 90 (84) |
| Bundles of 40 GB, 40 GB/s in all, a knee of 16 | 79 (74) | 79 | 95 | 95 (93) |
| One server with a knee of 4, 256 bundles | 75 (75) | 85 | 85 | 90 (89) |
| One of 200 MB/s with a knee of 16, 256 bundles | 86 (86) | 88 | 88 | 89 (86) |
| Stripes hidden behind one address | 20 (17) | 20 | 20 | 20 (17) |
| The same with no knee | 78 (74) | 78 | 78 | 78 (73) |

With the cube, a gateway went from 5 requests to 29 in one rung, and a look there cost 29 s at 37%. The other model, in `slots_test.go`, moved by at most 2 points, and none of its cases by more than 1 downward.
So the aim of 90% on every try is met where the first rung is about right, and missed by up to 10 points where the first drain of a leader has to search.

## 2,048 agents again
With the shares and the cube, and nothing of the table's later columns, the same machines drained in 190 s (75%) and restored in 178 s (80%).

- **The drain** lost about 32 s to two looks at 230 slots, as the model had said: from 20 s to 90 s it ended 630 bundles of a possible 1,000.
- **The restore** ran at nearly the whole rate for 140 s, and then had a tail. The gateways ended between 131 s and 177 s. The drain had left 54 bundles on some stripes and 71 on the one that ended last, which alone need 158 s.
  The stripes with the fewest had also ended their drain first. So their nodes had probably been hedged during those looks, and then passed over as slow.

Two more changes followed. No cluster has run them.

- A stream gives up its slot to a hedge only if it also lags behind those at its own gateway.
- When the slots are cut, only gateways over their share shed streams, and one under its share gets new ones at once. It used to idle until the total had fallen. In the model that took a knee of 4 from 95% to 98%, no knee from 96% to 99%, and the worst run with a knee of 2 from 80% to 86%.

With all changes, in single runs of real processes on a busy machine, 48 agents of 100 MB on four stripes with a knee of 4 drained at 94% and restored at 92%. 32 agents of 70 MB on one server with no knee got 98% both ways.

## A short drain to one server with a low knee
Sixteen real agents of 70 MB on one server of 40 MB/s with a knee of 4 got only 56% for a drain, and 40% for a cold restore. A lone gateway begins at 9 streams with all their requests, and one sample is half of such a drain.

So a stream was given only one request for each 8 MB/s that it moves, since a slower request is waiting for the store's rate. That is wrong for a distant store which limits each request to 3 MB/s.
A second version therefore skipped the first sample, and dropped the cap for good if the store's rate halved under it.

| | No cap | The cap | With the guard |
|---|---|---|---|
| Those 16 agents: drain, cold restore | 56, 40 | not run | 70, 55 |
| The same drain in the model | 35 | 58 | 40 |
| One server with a knee of 4, 256 bundles; model | 90 | 94 | 91 |
| A distant server; model | 94 | 38 | 77 |

Neither reaches the aim, both lose more on the distant store than they gain on any long drain, and a site's drains are long. The second is the commit "tasks: take requests away from streams that are slow", and the next takes it out.
The store's log [now keeps the best rung](a-cold-read.md), which spares later leaders most of the search.

## Bundles that pack badly
In campaigns a drain wrote its larger bundles two or three times. By reading, the hedge measured streams in unpacked bytes, so a bundle of open ocean seemed several times slower than one with much land,
though the store took both at the same rate. Nodes now report what the store has taken, and a stream is hedged only if it lags by that measure too.
That measure alone would hedge bundles of zeros, which wait for the processor. A unit test shows the fault and the fix; no campaign has been run again for it.

A log of the store's writes later showed 7 of 16 bundles written twice in a campaign's last drain. A bundle of under 2 MiB goes in one write, and shows no progress until it ends, so it seemed to need for ever.
A stream that has shown nothing now counts as nearly through its first write. On 16 nodes of a busy machine that drain went from 12.6 s to 8.6 and 8.9, where the store needs 6.9.
That grace lasts a quarter of the drain's deadline at most. Without that limit, 2 of the simulation's 1,000 seeds never ended a drain: their deadline of 5 s came before the hedge.
Most of the rest is the drain that the stop had cancelled: each stream hands the store up to 8 MiB at once, which at a campaign's scale is its whole bundle, and at a site's is nothing.

## Not built
Stripes that the nodes cannot see, behind one address, still get blind streams, as the last two rows show. Each stream could watch its own rate and pause on a crowded stripe, as TCP does.
But a slow link looks the same to it, and the leader would have to tune a rate in place of a count.
