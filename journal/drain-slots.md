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
By hash, the fullest of 32 stripes gets about 1.4 times its share of 1,000 bundles, which caps the store at 70%. Bundles
now go round 64 directories by their position in the record, and the directories round the stripes.

## Deletion holds back drains
With 16 KiB shards and back-to-back checkpoints, 12,968 drains outran the sweep and the store reached 35,000 files. No drain
starts now while more than one collected checkpoint is unswept.
