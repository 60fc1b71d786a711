# Where the bottleneck was at each size

## 10,000 emulated agents: the leader's own work, then the reconnection
Five real agents vote, and one process runs the others with real sessions. The first run, on an overloaded machine, took
2.3-4.5 s to save, 24 s to get over the leader's death, and had 11 false deaths. A profile at 5,000 nodes put 30% of the leader's time in
the coordinator's step: 13% in surveying every bundle of every checkpoint after each log entry, and 9% in building and comparing orders.
The rest was gRPC, TLS and waking goroutines.

| Change, on a quiet 32-core VM, three runs each | Last reports to saved | Leader's death to saved |
|---|---|---|
| Before | 1.10-1.39 s | 3.8-9.1 s |
| Survey only when a committed bundle moves; pace the steps; place partners in batches while nodes join | 0.82-1.20 s | 8.2-12.2 s |
| Stagger reconnections and looks at the store; elect at once on a closed port | 0.68-1.52 s | 5.0-7.0 s |

The second row's failover is no better, and perhaps worse. By our reading, each agent dialled the voters at once, so the election's own
connections queued behind 10,000 handshakes, and two seconds later each read a 300 kB roster from the store.
These rows time a save from the first of the last reports. The benchmark now times it from the last, as its name says, and
the leader no longer sends a round of orders between a commit and its save. With both, it was 0.79-1.11 s.
[control-protocol.md](control-protocol.md) has the later work on the leader's time.

Relays for each rack were not built. They would cut the leader's messages 32-fold, but add a second kind of failure to every path,
and one leader is inside or close to each target.

## 1,000 real agents on one busy machine: a failure that fed itself
With a checkpoint every 3 s at a load average of 460, the cluster went through 26 leaders in 100 s and had 56 nodes up.
A starved leader missed a 0.8 s election timeout, 1,000 agents reconnected, and that starved the next one. Meanwhile 6,701
hedges, each with new TLS handshakes, added to the load. The election timeout now grows with the cluster, a closed port elects
at once so that real deaths cost no more, and hedges back off when they do not win.

## 31 to 248 nodes on two-core machines: heartbeats, hedged copies and slots
The machines were joined by tunnels of about 100 MB/s that drop packets when full. With 36 nodes the copies silenced the heartbeats
through retransmission time-outs, and the cluster went through three epochs in a minute, saving all the while.
`--heartbeat` came from that, and later a patience that grows by itself ([failure-detection.md](failure-detection.md)).

At 64 nodes, hedged copies filled a disk for good ([control-protocol.md](control-protocol.md)). At 248, the slot tuner was misled by
the saves ([drain-slots.md](drain-slots.md)). The new one got a whole drain to 71% of the store's rate, from 66%, and overshot to 68
slots on stripes that slow down past 32. Streams there last a minute, so a wrong rung is slow to leave.
A restore of all 50 GB read 94% of it in about 260 s, and took 115 s over the rest, at less than one stripe's rate. Our guess was that streams
pile up on a stripe once it passes its knee, so slots are now counted for each stripe. The history checker failed that run on pauses: p99 was 4.2 s.

## 64 nodes: congestion that fed itself
The first plan for 1,000 nodes was few, large machines. On four six-core VMs with 16 nodes each, saves took 43-56 s and then stopped
finishing, with the processors 75-95% idle. Each VM had sent 37-57 GB for 19 GB of copies, one disk filled, and the leader reported
dozens of false deaths in four minutes. Plain TCP showed the network's part:

| Between two VMs, both ways, for 6 s; six senders | MB/s | Retransmissions | Time-outs |
|---|---|---|---|
| 16 streams | 104-295 | 1,400-5,100 | 2-18 |
| 64 streams | 64-197 | 5,100-8,800 | 164-305 |
| 16, cubic in place of BBR | 123-286 | 1,000-2,000 | 25-48 |
| 16, send buffers of 256 KiB | 99-305 | 77-985 | 0-25 |

The agents had 96 streams on each link. A stream that stalled for 3 s failed its whole push, and every first push was hedged twice.
We blamed the hedges, but the larger cause was that partners were reshuffled as nodes reported their sizes ([hedging.md](hedging.md)).
With 8 nodes on three cores, two streams each and the small buffers, the same agents saved in 10-11 s, and took 30 s over the first.
After the fixes a first save takes about as long as any other. We kept the small buffers and `GOMAXPROCS=2`, so the fixed agent has not met
the first arrangement.

## 64 nodes: pauses are the wait for a core
The measure is each machine's slowest rank, from the call until its bytes are rewritten, on three cores. A run's first checkpoint is left out.

| 8 ranks a machine | Range |
|---|---|
| `cow` | 0.14-0.99 s |
| `copy` | 0.18-0.99 s |
| `cow`, each rank bound to a core | 0.33-1.00 s |
| Bound, and at nice -15 | 0.07-0.62 s; with 16 ranks, 0.13-0.51 s |

We expected binding to help, since this kernel packs threads on few cores. It did nothing. The tunnels run at nice -10 and take more than a core
as soon as the first chunks leave, so the ranks were waiting behind the network. On a real node they have cores of their own, and priority is the
nearest thing to that. The last row also has a later build and other machines, so it does not isolate the change.

The price is that ranks can starve their agents. A new job's first call comes straight after nine ranks have filled their memory, and was skipped
as stalled in 4 of 23 launches, among them both launches of the second run of 1,000. No later call was. Why those calls found no offered buffer is not known.
In that run the leader also changed once, with no fault, while the ranks were starting.

## 64 and 256 nodes: the slot tuner, and disks after a lost rack
With two stripes the tuner started at 6 slots each, tried 9, and never came down to the knee of 4: a stream lasts over a minute, and a lower limit
acted only when streams ended. That drain got 69% of the store's rate. With eight stripes it started at 3, and got 90%, with a dip at each look upwards. Looks that hurt
now end at once ([drain-slots.md](drain-slots.md)), and a cold restore of 256 nodes then got 99.9%.

With room for 7 bundles on each disk, where 6 are needed, a lost rack stopped the saves. Repair had put copies on strangers, one of which then had
no room for its own next bundle, and four checkpoints in a row were skipped. The checker reported it as a lack of progress.
Repair now prefers disks with room. The run of 1,000 came before that change, with room for 14 bundles or more where 8 are needed.

## 1,000 nodes: the slowest link
Nothing new broke. The leader shared three cores with eight other nodes, and its private memory stayed under 150 MB. Time to saved was 1.55 times
that of 64 nodes, and 1.48 times if first saves count.

Our first guess was the two smaller racks, which might have given some nodes two copies to hold. Every node held exactly one. File times in one save then showed
the median machine done after 10 s and the slowest after 20. Plain TCP between 56 pairs, all at once, gave 67 to 340 MB/s, with both
directions of a pair alike. So the time is the worst of 4, 16 or 56 links. One cluster of 64 would have given any ratio from 1.2 to 2.1,
which is why the figure for 64 is from 14 clusters that cover all the machines.

Hedges moved only a few bundles off the slow pairs. Spreading a machine's nine copies over the partner rack's four machines might, but a real node has
a machine to itself, so it was not built.

A second run, 40 minutes later and of a later build, had half the pauses, probably because a snapshot is now copied whole before it is sent. Its saves
took 22.2 s, or 1.79 times that of 64. The links vary by more than that, and there was no budget to run the two builds in turn, so we cannot say which was to blame.

**The bound on durable lag.** A drain that ends 7 s before a save takes a checkpoint that is already 47 s old. The newest durable one reached
551 s, where two drains and an interval are 540 s. The second run tried a drain that waits up to a twelfth of its length for a save that is nearly due.
It waited all 21 s, missed the save by 0.7 s, and took the stale checkpoint after all: 562 s against 543, and the store fell from 95% to 91%.
A wait that succeeds makes the next durable checkpoint fresher, but ages the present one, so the worst case stays two drains, an interval and the time to saved.

**Flat memory.** The checker's test for growth compares two medians for each agent. It was made for long runs of a few agents, and 147 of 1,000
failed it over 12 minutes, while 170 shrank by as much. Probably an agent's heap is larger after its turn at a drain; we did not profile it, or change the test.

**Mixed tiers were not reached.** The lost pair took bundles of the unfinished drain with it, so the job went back to the durable checkpoint, whose local
copies had been freed.
