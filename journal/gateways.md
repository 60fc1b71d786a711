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

The leader also says how many requests each stream may have under way. From 9 streams a gateway upward that is all 8, as before. Below, it falls with the cube, so that up to 5 streams have one each.
Four streams with one request keep a server busier than one with four, which got 85% on the cluster: it pauses between two bundles.

A hedge compares a stream with the median of those beside it.

These are single runs of real processes on one busy machine, with four stripes and a knee of 4.

| | Agents, and MB each | Drain | Aborted uploads | Cold restore |
|---|---|---|---|---|
| Before | 32 of 60 | 49% | 29 | 49% |
| Shares, with requests by the square | 32 of 60 | 82% | 0 | 93% |
| By the cube | 40 of 70 | 95% | 0 | 89% |

With the square, the tuner's first look upward gave each of 5 streams two requests, and the store fell to 72% for the rest of that short drain.

## Bundles that pack badly
In campaigns a drain wrote its larger bundles two or three times. By reading, the hedge measured streams in unpacked bytes, so a bundle of open ocean seemed several times slower than one with much land,
though the store took both at the same rate. Nodes now report what the store has taken, and a stream is hedged only if it lags by that measure too.
That measure alone would hedge bundles of zeros, which wait for the processor. A unit test shows the fault and the fix; no campaign has been run again for it.

## Not built
Stripes that the nodes cannot see, behind one address, still get blind streams. Each stream could watch its own rate and pause on a crowded stripe, as TCP does.
But a slow link looks the same to it, and the leader would have to tune a rate in place of a count.
