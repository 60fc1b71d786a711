# In a job that has been moved, a rank that comes back loses its output's history

Script: `test/privileged/outputs/moved-job-empties-returning-ranks-output.sh`.

**Found by** a model that tested the system.

**Class.** WRONG. The trigger is plain use, with no fault: two changes of the number of ranks, and a renamed directory.

**Promise.** Promise 15, and outputs.md: a rank that comes back after a run on fewer goes on with its own output if it names that before the restore.

**How it shows.** A job runs on three ranks and then on two. Its directory is renamed, and it runs on three again. The outputs of ranks 0 and 1 go on, but that of rank 2 begins empty. Its saved rows go to a cut. The job ends with 0 and says nothing.

**Cause.** `take_others_mark` in client/c/outputs/finished.c looks for the output's present absolute name in the saved lists as they are, and those have the old directory. Only `merge_finishes` translates names, and only in the rank's own list.

**Release 0.5.0** has it too, even without the move.

**Fix.** In a job that has moved, the rank takes a mark whose path has its file's last name, and whose rows that file begins with. To translate each list by its own directory would go wrong where each rank has a directory of its own.

**Cost** (reasoned). In such a job, a rank with no mark reads both ends of its file once for each finished output of that last name.

**Test.** The script, which failed before the fix.
