# An empty list of profiles ends the job

Script: `test/e2e/watch/last-drifter-ends-job.sh`. A model found it on the real programs, as a variant of [the last iceberg](last-iceberg-ends-job.md). 0.7.0 had it too.

**How it shows.** The last float with a profile of 50 levels leaves. Every later set is refused, and the job ends with 70. Nothing is lost, and the refusal names the way on, which is a command as the check.

**Cause.** A list with no item has the same shape as a column model's file whose writer died before the record. Only the names differ.

**What was tried first.** Comparing a record's size with the header's let profiles of 5 levels pass, but it also [saved small sets that had no values](small-recordless-sets-saved.md). That is worse than a refusal, so the limit is now three numbers, and the script's control went from 5 levels to 3. Looking for a dimension called `time` would save such sets for any model that calls it something else.

**Fix.** One file cannot tell, but its history can. A list loses its items one by one, and a restart's fields keep their number of records. So once a file has fewer records than the last checkpoint had in a file with records of that size, but some, all such files count as lists. Each checkpoint passes that on. An empty list is then [judged as melted ice is](last-iceberg-ends-job.md), so the checkpoint before it is pinned.

**Test.** The script, which failed before the fix. `small-recordless-sets-saved.sh` still has its sets refused.

**Cost.** A wide list that never shrank before it became empty is still refused: its files are those of a model whose writer dies. Fields whose number of records falls and rises pass for a list.
