# A rotten copy counted as a domain

Script: `test/privileged/copies/silent-decay-counts.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (rot, then a lost node).

**How it showed.** One byte rots in the partner's copy of a pin that waits for the store. A minute later its own node is lost, and so is the pin.

**Cause.** Only an idle file's first block was ever read.

**Fix.** Each agent verifies the files that the store lacks, 16 MiB every 10 s, and reports damage as any read does. It first verifies those that it found at its start, 16 times as fast.

**Cost.** About 10 ms of a core every 10 s, by reasoning from the codec's speed. More would eat into the 2% that a job may lose on full nodes. So a lap over a 40 GB file takes seven hours, and helps only checkpoints that wait that long.
