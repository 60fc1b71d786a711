# A change in the middle of an output failed the restore on one rank only

Script: `sum-fails-one-rank.sh`. A model that tested [the fix for a replaced output](restore-retried-alone.md) saw it by reading, and the script confirmed it.

**How it showed.** Rank 0 got `KEDGE_EMISMATCH` while rank 1 succeeded, and its second try waited for ever.

**Cause.** The trial, which comes before the ranks agree, left out the running sum for fear that the other ranks would time out. They do not: the leader's limit ends once every node has joined the restore.

**Fix.** The trial checks the whole mark.

**Test.** The script.

**Cost.** A restore reads each output twice, and all ranks wait for the first reading.
