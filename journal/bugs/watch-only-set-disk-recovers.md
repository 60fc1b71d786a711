# A job's only set is saved though a disk that has room again cut it short

Script: `test/privileged/watch/watch-only-set-disk-recovers.sh`. A model wrote it for what [an earlier fix](watch-only-set-is-short.md) has left.

**How it shows.** A program ignores a failed write, another file is deleted, and the program exits with 0. The stump of 520,192 bytes becomes durable.

**Why it stayed open in 0.6.0.** A right program with a smaller array leaves the same files and status. A probe at each listing would notice only a disk that stays full for a while, and would refuse a whole set after any brief shortage. The earlier file has the other ways. `--check` tells the two apart, and a resumed job is ended at its first whole set.

**Built, and undone.**

| Change | Result |
|---|---|
| Each listing probes for room, and a shortage is remembered. | The script still failed. Its disk is full for a few milliseconds, and listings are at least 50 ms apart. |
| An only set of whole sectors is refused, whether or not the disk is full. | The script passed. But its control, and that of `watch-only-set-fills-disk.sh`, ended with 70 and no checkpoint. The first of those has a whole array of 1 MiB. |

**Fix.** A job with no starting set must [give a `--check`](../declaring-a-watched-start.md), which may be a size. The script gives that, and has its old trigger and verdict.
