# A rank that comes back is refused its own finished output

Script: `test/privileged/outputs/returning-rank-refused-own-output.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE. The trigger is plain. Each rank names its own output for each row, and drops it. The job runs on fewer ranks for a while, and then on the first number again.

**Promise:** outputs.md says that a rank that comes back after a run on fewer goes on with its own output.

**How it shows:** Every launch fails with "another rank had finished the output ...; have that rank name it", though this is the only rank that ever wrote it. The job ends with 70. No row is lost.

**Cause:** Rank 0 has taken over the list, and stamps the file as kept. The returning rank gets the mark only if it names the output before the restore. returning-rank-loses-history.md says so, but the manual does not. On an unchanged number of ranks, to name it before the restore is refused.

**Regression:** The refusal is new since release 0.5.0. It took the place of an output that began empty.

**Fix.** The restore leaves the mark on the file, and the rank goes on from there. It notes that, so that [the next restore drops the first holder's mark](../whose-mark-is-the-latest.md). The refusal has gone.

**Test.** The script failed before the fix. `test/privileged/outputs/finished-output-changes-hands.sh` goes on through more layouts, kills and a rollback.
