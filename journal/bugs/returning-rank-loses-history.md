# The output of a rank that comes back after a run on fewer ranks begins empty

Script: `test/privileged/outputs/returning-rank-loses-history.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is plain use: the job runs on three ranks, then two, then three. This is a lead of LEADS.md.

**Promise:** Promise 15 lets an output begin anew only if the user has said so. The manual does say that a file is empty if the checkpoint lacks it, but not that a checkpoint forgets the outputs of departed ranks.

**How it shows:** Each rank has an output. After the run on two ranks, `rows.2` has the steps 1 and 2. After the next run on three, it has only 5 and 6. The job ends with 0 and says nothing. The saved rows are in a cut, which the manual says to delete.

**Cause:** `kdg_cut_orphans` in client/c/outputs/orphans.c cuts the output of the departed rank, but no later checkpoint holds its mark. `kdg_fit_outputs` in resume.c then begins it empty, as that of a new rank.

**Release 0.5.0:** It has this bug too.

**Suggested fix:** Have the guardian note such an output as finished, and let a rank that names it find that mark. finished-output-emptied-on-new-rank needs the same look-up.

**Fix.** None has been tried yet, and the script is expected to fail.
