# A finished output begins anew, in silence, when another rank names it after a change in the number of ranks

Script: `test/privileged/outputs/finished-output-emptied-on-new-rank.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is plain use: the job resumes on more ranks.

**Promise:** Promise 15 says that after a restore an output has exactly the rows that it had at the checkpoint, unless the user has said to begin it anew.

**How it shows:** The rank that has a tide gauge names `gauge.txt`, adds a row, and drops it before each save. The job runs to step 3 on two ranks, and to step 6 on three, where the gauge falls to rank 2. It ends with 0 and says nothing. The output has only the steps 4 to 6, and the saved rows are in `gauge.txt.cut-1`, which the manual says to delete.

**Cause:** `kdg_protect_saved_finishes` in client/c/outputs/finished.c gives each list of marks only to the rank with its number. `kdg_resume_berth` in fill.c refuses a file that another rank has finished only if `last.course == now.course`, which never holds after a restore. So what an unbroken run would refuse is emptied in a resumed one.

**Release 0.5.0:** It gives the same wrong output.

**Fix.** Before the verdict, each rank stamps the files that its list has as finished with the new run's number. A rank with no mark that names such a file is refused, as it is in an unbroken run, and is told to leave it to that rank or to move it away.

| Another way | Why not |
|---|---|
| Go by when the file's stamp says that it was begun | A month that lost work began before a save was confirmed would look older than the checkpoint, and strand the job. |
| Give every rank all lists | They would have to stay in each rank's checkpoints, which grows with the square of the ranks. |
| Let the new rank go on from the file | The first rank would keep a stale mark, and a later restore could cut the file to it. |

**Test.** The script, which failed before the fix.

**Cost.** One attribute is set for each finished output at a restore (reasoned). The new rank has since been [allowed to go on](returning-rank-refused-own-output.md).

**Elsewhere.** Without extended attributes, or once the user has changed the saved rows, the file still begins anew, and its rows are kept as a cut. One that the new rank names before the restore [goes on](returning-rank-loses-history.md).
