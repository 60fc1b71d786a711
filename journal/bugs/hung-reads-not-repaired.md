# hung-reads-not-repaired

A model that checked the fixes to the node's data path found it. It was a gap in the fix for [dead-disk-copies-count](dead-disk-copies-count.md).

**How it showed.** The reads of one node's disk hung while the job saved nothing. Its copies were reported as damaged, but were not replaced,
although the other node of its rack was well. `kedge status` did not name the disk.

**Cause.** Only a write could put a disk in trouble. So the leader still took that node for the best new holder, and waited for its mend, which hung too.

**Fix.** While a probe has hung for 30 s, the node reports its disk as in trouble.

**Test.** `TestTheFilesOfADiskThatHangsAreReported`. A script would need a minute.

**Cost.** None.
