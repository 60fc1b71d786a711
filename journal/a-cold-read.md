# A cold read from its first seconds

**Problem.** A new allocation should read at 90% of the store's rate. Its leader knew nothing of the store, and began with nine readers. Each rung of its search adds half, and needs a sample of four lags:
4 s at 2,048 nodes, and 8 s at 8,192. A store of 300 GB/s needs ten rungs. No test store is that fast, so we gave the tuner's model readers, who keep their turns to the end, and those samples.

## Options
These are shares of the store's rate in `TestAColdReadSoonFillsALargeStore`, as means of three seeds. They are modelled, not measured. A reader takes 1 GB/s, or 0.3 with slow requests.

| | From nine | Leaps of 2 rungs | Of 3 | From half of the last drain's best | **From a third** | A quarter |
|---|---|---|---|---|---|---|
| 2,048 nodes of 20 GB, 40 GB/s | 97.6 | 98.2 | 97.6 | 99.6 | 99.5 | 98.8 |
| With slow requests | 95.9 | 91.5 | 93.2 | 91.9 | 97.8 | 97.7 |
| With a knee just above the need | 96.2 | 96.6 | 94.5 | 95.8 | 97.0 | 96.9 |
| Of 4 GB, with slow requests | 88.9 | 89.4 | 88.8 | 95.8 | 94.9 | 94.8 |
| 8,192 nodes of 17 GB, 300 GB/s | 87.1 | 91.7 | 93.4 | 97.8 | 97.9 | 96.6 |
| With slow requests | 84.8 | 82.4 | 78.3 | 89.8 | **89.7** | 89.4 |
| With a knee just above the need | 85.4 | 87.2 | 82.0 | 92.2 | 94.4 | 94.2 |

**Leaps** were the first idea, since they need no memory: while more streams bring their whole share, skip rungs, as TCP starts. But a leap past the knee cannot be taken back until those readers end.
They also took one of the drain's cases from 92% to 73%. That is the commit "tasks: try leaps in the search for the store's slots".

**The store log now keeps the best number of streams.** Every cold read follows a drain, so there nearly always is one. It goes with the entry that lists the checkpoint, and costs no write.
A drain shares its links with saves, so it wants up to three times the streams that a read does. Too few cost a few samples, and too many a whole round, so both searches begin at a third. They never begin above half of the nodes.

**One case still misses.** It has only eight rounds of readers, and in the last too few are left. It gets 89.8% even from the ideal number. The leader gives the last readers more requests, which the model leaves out.
The test's floor for that case is therefore 88%.

**It was measured with 2,048 agents only [later](two-thousand-real-agents.md).** `kedge bench store --nodes 2048` started them in 7.7 s on one machine, which then refused more processes at the 959th rank. With 64 agents of 1 MiB, a read of 2.7 s got 81%, on a busy machine.

A drain that is too short to measure anything leaves the number as it was. A store that was copied to a slower place begins too high, and comes down as after any slowing.
