# The restore of a copied job cuts the finished output of the original job

Script: `test/privileged/outputs/copied-job-cuts-finished-output.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is plain use: a branch from a copy of the store. The rows that are taken lie in a cut, which the manual says to delete.

**Promise:** Promise 15 covers the output, and the promises say that a copy of the store counts as a job of its own. The changelog says that a job no longer moves the outputs of another store.

**How it shows:** A model takes its directory of results as an argument. At each step it names its output there, adds a row, drops it, and saves. At step 3 the user copies the store and the results. The first job goes on to step 6. The branch then runs from the same working directory, with its own store and results. It never names `first/gauge.txt`, but its restore cuts that file back to step 3, and says nothing. The output of the branch also loses its copied rows to a cut.

**Cause:** `merge_finishes` in client/c/outputs/finished.c takes the saved absolute names for those of this job whenever the working directory is the same, even though the site, which includes the store, differs. `kdg_guard_finishes` then finds the "again" line of the original job, takes its work for lost work, and cuts the file.

**Release 0.5.0:** It does not have this bug.

**Fix.** The list records the store's name too. In the same directory with another store, its files may be another job's, so a restore leaves them alone.

**Test.** The script, which failed before the fix.

**Cost.** After a store has been moved, a finished output is cut only when the job names it again.

**Elsewhere.** That works without `kedge run` too. The branch's own file has a name that the checkpoint lacks, so it begins empty, as the manual says.

**Since 0.6.0.** The branch is [asked whose the file is](carried-store-keeps-abandoned-rows.md), and the script answers.
