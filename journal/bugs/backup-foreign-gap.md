# A gap from before a backup was put back passed over the job's own checkpoints

**Found by** a model that tested the second round of fixes to the leader.

**How it showed.** The store died under a job, so its nodes kept the gap of their first save. A backup was put back, and other nodes
made three checkpoints durable. When the old nodes joined again, two of those were passed over, and every restore failed.

**Cause.** A backup makes epoch numbers, and so IDs, come twice. Records were screened by their epoch's nonce, but the notices that
a node keeps beside them had none, and were all believed.

**Fix.** The leader marks the notices that it has a node keep with its epoch's number and nonce. Those of an epoch that the log
never had are not learned, do not count as kept by that node, and are cleared from its disk. Notices of earlier releases have no
mark, and are trusted as before, like their records.

**Tests.** The script, and `TestNoticesOfAnEpochThatTheLogNeverHadAreNotBelievedOrKept`.

**Cost.** One new field in a node's `records/gaps`. A pin that was missed in the abandoned epoch is no longer listed.
