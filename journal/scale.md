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
the leader no longer sends a round of orders between a commit and its save. With both, it is 0.79-1.11 s.

Relays for each rack were not built. They would cut the leader's messages 32-fold, but add a second kind of failure to every path,
and one leader is inside or close to each target.

## 1,000 real agents on one busy machine: a failure that fed itself
With a checkpoint every 3 s at a load average of 460, the cluster went through 26 leaders in 100 s and had 56 nodes up.
A starved leader missed a 0.8 s election timeout, 1,000 agents reconnected, and that starved the next one. Meanwhile 6,701
hedges, each with new TLS handshakes, added to the load. The election timeout now grows with the cluster, a closed port elects
at once so that real deaths cost no more, and hedges back off when they do not win.

## Separate machines: the network, and the copies that hedges leave
The machines were joined by tunnels of about 100 MB/s that drop packets when full. With 36 nodes the copies silenced the heartbeats
through retransmission time-outs, and the cluster went through three epochs in a minute, saving all the while.
`--heartbeat` came from that. Doubling the patience after each false alarm would need no setting; we did not build it, because a
frozen node that thaws looks the same and would slow the next detection.

At 64 nodes, hedged copies filled a disk for good ([control-protocol.md](control-protocol.md)). At 248, the slot tuner was misled by
the saves ([drain-slots.md](drain-slots.md)). The new one got a whole drain to 71% of the store's rate, from 66%, and overshot to 68
slots on stripes that slow down past 32. Streams there last a minute, so a wrong rung is slow to leave.
A restore of all 50 GB read 94% of it in about 260 s, and took 115 s over the rest, at less than one stripe's rate. Our guess is that streams
pile up on a stripe once it passes its knee. Counting slots for each stripe is the next thing to try.

The history checker failed the 248-node run on pauses (p99 4.2 s, which includes rewriting 200 MB with 16 processes on two cores). With one
node on each of the same machines, p99 was 0.68 s. We take the first for a lack of cores, but have no profile of it.

1,000 nodes of 200 MB need about 125 such machines, and 43 were the most that could be had.
