# An empty list of profiles ends the job

Script: `test/e2e/watch/last-drifter-ends-job.sh`. It is open. A model found it on the real programs, as a variant of [the last iceberg](last-iceberg-ends-job.md). 0.7.0 had it too.

**How it shows.** The last float with a profile of 50 levels leaves. Every later set is refused, and the job ends with 70. Nothing is lost, and the refusal names the way on, which is a command as the check.

**Cause.** A list with no item has the same shape as a column model's file whose writer died before the record. Only the names differ.

**What was tried.** Comparing a record's size with the header's let profiles of 5 levels pass, but it also [saved small sets that had no values](small-recordless-sets-saved.md). That is worse than a refusal, so the limit is now three numbers, and the script's control went from 5 levels to 3. Looking for a dimension called `time` would save such sets for any model that calls it something else.

A second attempt (aa01a4d1) knew a list by a count of records that had fallen. It [saved torn sets](two-levels-pass-for-list.md), and even if each file were compared only with itself, fields whose number of records cycles would pass for a list. So we took it out.
