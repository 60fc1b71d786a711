# How many nodes use the store at once

## Problem
Too few streams leave a 40 GB/s store idle, since one node gives perhaps 0.4 GB/s. Too many slow it down. The right
number differs between sites by a factor of a hundred, and users do not know it.

## Climbing by the last two samples
The first tuner changed the slots by half, went on while throughput rose by 5%, and turned round otherwise. On 31 machines,
where saves took the network for 17 s of every 30, each comparison mostly measured whether a save was running. It wandered
near 9 slots, and the store ran at 162 of 248 MB/s.

## A running mean for each rung
Slots are now tried on a ladder, each rung half as high again, and each rung keeps a running mean. The leader stays on the best
and looks at a neighbour every third sample. In `slots_test.go`'s model of a 40 GB/s store with that kind of noise, this gives
97% of the possible bytes, and the first tuner 94%.

## A wrong measurement
The first tuner also judged every second in which half of the slots were busy. With 32 nodes of 1 MiB and a store whose knee
was at 8 streams, the store ran at **52%** of its rate, and another run had a limit of 40 with only 15 streams.
A new stream's first megabytes go into socket buffers at once, so every increase looked like a gain.

Now only time with the slots at least three quarters full counts, and a limit is judged once it has moved 8 MiB a slot.
The stand-in's sockets buffer 128 KiB. The same buffers had made a cancelled drain go on using the store: a final drain
in the demo took 10.9 s instead of 5, and takes 7.2 s with small buffers and an abortive close.

## Hedging
Slots are pulled, so a slow node simply takes fewer bundles, and matters only at the tail. A bundle is given to its other
holder too when that would finish it twice as soon, and only with a slot that no unstarted bundle can use.

## Stripes
By hash, the fullest of 32 stripes gets about 1.4 times its share of 1,000 bundles, which caps the store at 70%. Going round 64
directories was even only if the stripes divide 64, and caps 40 stripes at 80%. A key now tells the bundle's position,
positions go round the stripes, and the record is sorted by size.

At 248 nodes, 8 stripes with a knee of 4 still gave 71% to a drain and 53% to a restore. We blamed streams that pile up on a slow stripe.
`kedge bench scale --nodes 160 --size 2MiB --stripes 8 --knee 4` did not show it: 98% and 94%. It took 128 nodes of 8 MB in network
namespaces, 8 to a host with one 100 Mbit/s link, and stripes of 4 MB/s. Shares of the store's rate, on a busy machine:

| | Drain | Restore |
|---|---|---|
| Slots for the whole store, tuned; two runs | 72%, 70% | 85%, 85% |
| The same, fixed at the ideal 32 | 94% | 79% |
| Fixed at 32, with links of 2 Gbit/s | 93% | 94% |
| Slots for each stripe, tuned; two runs | 92%, 98% | 98%, 99% |
| One host in eight at 32 Mbit/s: before; after | 66%; 92% | 72%; 99% |
| One in eight at 16 Mbit/s, which alone takes as long as the store: before; after | 72%; 89% | 59%; 70% |
| 32 stripes of 1 MB/s, after | 91% | 98% |

So piling up was at most a part. The drain lost most to the tuner, and the restore to the links: slots went to nodes in the order of
their names, so all streams came from a few hosts. Now slots are counted by stripe, and nodes take turns in a random order.

Cutting each file across the stripes would balance any sizes, but a file would no longer appear whole in one step. It was not built.

## Half of the stripes as a control
Every second stripe tries the neighbouring rung, and is measured against the others at the same moment, so a save's noise cancels.
In `slots_test.go`'s model, over 20 seeds:

- With links so slow that a stripe needs 16 streams, the tuner stalled at 78-96%: a higher rung gains only during saves. A rung that does no harm now stays on trial: 96%.
- Starting at 4 a stripe gave 92% where 3 gave 99%, since the first look upward then passes a knee of 4.
- A stream holds its slot for a minute, so on separate machines two stripes that began at 6 and 9 stayed there, at 69%. Every striped store now
  starts at 3, and a look that does harm ends at once, by cancelling streams that have done less than a fifth. That took the model's slow links from 91% to 96%.

With 4 bundles a stripe, a drain got 78%. The loss fitted a hedge of each stripe's last stream, before its first report of progress,
on the same stripe. A hedge now waits for a quarter of a bundle's usual time, and a like run gave 91%.

## Which checkpoint comes next
The newest durable checkpoint should never be older than two drains and an interval. But when a drain ends during a save, the
newest saved one is already over an interval old, by up to the time to saved. Waiting for that save, if it is due within a twelfth of a
drain, was built and removed: it cannot improve the worst case, and on separate machines it [only idled the store](scale.md). Starting to drain before the commit would cost no idle time, but needs a drain of something that may never be saved. It was not built.

## Deletion holds back drains
With 16 KiB shards and back-to-back checkpoints, 12,968 drains outran the sweep and the store reached 35,000 files. No drain
starts now while more than one collected checkpoint is unswept.

## On the beat
With the drain that hands the store a beat's writes at once, `kedge bench scale --stripes 32 --knee 4 --store-only` with 1,000 agents of 1 MiB used 97% of the store over two drains,
and 248 agents of 4 MiB on 8 stripes 100%. Such small bundles never move the tuner from its first rung. Sixteen agents of 200 MB on 2 stripes used 91%. For 1,000 of 200 MB on links of 20 MB/s the model gives 91%.
Letting the two halves of the stripes take turns on trial did not raise that. It gave slow links 3 points and took 3 from very slow ones, so it was dropped.

Four bundles of 256 MiB reached only 10 of 16 MB/s by the status, and one was ended for making no progress while it was writing at full speed. Its node was a spare. A node reported at
each heartbeat only if its last report had listed a task, and a node with no ranks has no other reason to report. It now goes by its orders.

The stripes have since been removed, and deletion holds back fewer drains: see [the store's rate](the-stores-rate.md).

Three of the model's striped cases have no successor in the test, since they miss its limit of 90% as one store with the same total rate and knee.
With about 1,000 bundles of 200 MB under a new leader, links of 20, 25 and 6 MB/s get 56%, 72% and 81% of the store.
The former tuner got 91% to 93% when it knew the stripes, and 55%, 72% and 81% when it did not. A model that reread the tests found this.
