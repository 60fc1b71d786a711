# A rank that comes back is refused its own finished output

Script: `test/privileged/outputs/returning-rank-refused-own-output.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE. The trigger is plain. Each rank names its own output for each row, and drops it. The job runs on fewer ranks for a while, and then on the first number again.

**Promise:** outputs.md says that a rank that comes back after a run on fewer goes on with its own output.

**How it shows:** Every launch fails with "another rank had finished the output ...; have that rank name it", though this is the only rank that ever wrote it. The job ends with 70. No row is lost.

**Cause:** Rank 0 has taken over the list, and stamps the file as kept. The returning rank gets the mark only if it names the output before the restore. returning-rank-loses-history.md says so, but the manual does not. On an unchanged number of ranks, to name it before the restore is refused.

**Regression:** The refusal is new since release 0.5.0. It took the place of an output that began empty.

**Still open.** No fix was built. The rank that holds the mark would have to drop it, or a later restore would cut the file back, and ranks hear nothing of each other between checkpoints. The manual and the message now name the way on, which is to name the output before the restore.
