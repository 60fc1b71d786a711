# A backup undid the second pin of a checkpoint that had been unpinned

Script: `test/privileged/store/backup-undoes-second-pin.sh`.

**Found by** a model, from a lead.

**How it showed.** Step 30 was pinned, unpinned, and after a backup pinned again. After that backup and `kedge recover`, retention deleted it. So it did whether the first pin was the job's or the operator's.

**Cause.** The log's unpin outweighs the nodes' word of a pin, since a node may have missed the unpin. And the nodes kept no word of a checkpoint whose record said that it was pinned.

**Fix.** `kedge recover` doubts the unpins of checkpoints that the store lacks, as it does all else. The nodes' word then counts again, until the next unpin. To forget those unpins would have brought back pins that were given up as lost.

**Test.** The script, which failed before the fix.

**Cost.** A node that had missed the unpin brings one pin too many. Without `kedge recover`, the unpin still wins.
