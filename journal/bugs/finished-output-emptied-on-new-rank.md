# A finished output begins anew, in silence, when another rank names it after a change in the number of ranks

Script: `test/privileged/outputs/finished-output-emptied-on-new-rank.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is plain use: the job resumes on more ranks.

**Promise:** Promise 15 says that after a restore an output has exactly the rows that it had at the checkpoint, unless the user has said to begin it anew.

**How it shows:** The rank that has a tide gauge names `gauge.txt`, adds a row, and drops it before each save. The job runs to step 3 on two ranks, and to step 6 on three, where the gauge falls to rank 2. It ends with 0 and says nothing. The output has only the steps 4 to 6, and the saved rows are in `gauge.txt.cut-1`, which the manual says to delete.

**Cause:** `kdg_protect_saved_finishes` in client/c/outputs/finished.c gives each list of marks only to the rank with its number. `kdg_resume_berth` in fill.c refuses a file that another rank has finished only if `last.course == now.course`, which never holds after a restore. So what an unbroken run would refuse is emptied in a resumed one.

**Release 0.5.0:** It gives the same wrong output.

**Suggested fix:** If a rank has no mark for a file that has the stamp of this store and was begun before the restored checkpoint, refuse the call, or look the mark up in the lists of the other ranks.

**Fix.** None has been tried yet, and the script is expected to fail.
