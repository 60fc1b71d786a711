# The output of a rank that comes back after a run on fewer ranks begins empty

Script: `test/privileged/outputs/returning-rank-loses-history.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is plain use: the job runs on three ranks, then two, then three. This is a lead of LEADS.md.

**Promise:** Promise 15 lets an output begin anew only if the user has said so. The manual does say that a file is empty if the checkpoint lacks it, but not that a checkpoint forgets the outputs of departed ranks.

**How it shows:** Each rank has an output. After the run on two ranks, `rows.2` has the steps 1 and 2. After the next run on three, it has only 5 and 6. The job ends with 0 and says nothing. The saved rows are in a cut, which the manual says to delete.

**Cause:** `kdg_cut_orphans` in client/c/outputs/orphans.c cuts the output of the departed rank, but no later checkpoint holds its mark. `kdg_fit_outputs` in resume.c then begins it empty, as that of a new rank.

**Release 0.5.0:** It has this bug too.

**Fix.** The guardian lists such an output as finished. On another number of ranks, a rank that names an output with no mark reads all the lists, and takes the mark if the file is still there. After the verdict, the first holder finds the run's file or its stamp, and drops its entry.

**Test.** The script, which failed before the fix.

**Cost.** At such a restore, each new rank reads every rank's list (reasoned). It keeps none of them.

**Elsewhere.** That also serves a finished output whose new rank names it before the restore. One that it names afterwards [goes on too](returning-rank-refused-own-output.md).
