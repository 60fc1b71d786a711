# slow-holder-restore

Scripts: `slow-holder-restore` and `busy-disk-passed-over`. A model that tested the node's data path found them.

**How it showed.** A restore from a partner's sound disk of 25 MB/s failed as unreachable, while that disk read at full speed for readers who
had left. A node with such a disk of its own left it for a much slower store.

**Cause.** Each chunk had 3 s, which included its wait behind the same restore's other chunks.

**Fix.** A disk is judged by the bytes of state that it delivers to all of its readers. A holder sends beats while that count grows, with the
count in them, and cancels a read whose caller has gone. A hung disk sends none, and is left after 3 s as before. A reader that could use the
store also leaves a disk, its own or a peer's, that gives under 8 MB/s. Without that rule, one chunk a second would hold a restore for hours.

**Tests.** The scripts, `TestAReaderWaitsOnlyForADiskThatDelivers` and `TestAReadWaitsForAsLongAsTheDiskDeliversToOthers`.
The queue grows with the cores. On four cores, release 0.3.0 fails the scripts only with a slower disk, such as `RATE=9500000 MIB=256`.
`TestAReadOutlastsTheQueueAtASoundDisk` makes the queue on a clock of its own, so it fails on any machine if each read has a time limit.

**Cost.** A restore stays with a disk that gives 8 MB/s, even if the store would be faster. Release 0.3.0 ignores the count in a beat.
