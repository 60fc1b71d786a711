# A shared output comes back too short, at the mark of the rank that dropped it first

Script: `test/privileged/outputs/shared-output-cut-to-early-leavers-mark.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is unusual: ranks drop one output at different checkpoints, and the operator rolls back and then forward.

**Promise:** Promise 15 says that after a restore an output has exactly the rows that it had at the checkpoint.

**How it shows:** Two ranks name one output. Rank 0 drops it at step 2, and rank 1 writes it up to step 4. The operator rolls back to step 1, runs, and returns to step 4. The job ends with 0, and the output has only the steps 1 and 2. On the same ranks this is a race, which has been seen to go wrong too. The script makes it certain by restoring on one rank.

**Cause:** Each rank keeps the mark from its own drop. `kdg_guard_finishes` in client/c/outputs/finished.c makes a ward of each, and whichever comes first in `kdg_add_ward`, or is elected keeper, sets the length.

**Release 0.5.0:** It fails too, and gives only step 1.

**Fix.** If the output is still the run's at a rank's next checkpoint call, its mark says that others have it, and no restore goes by that mark. So the guardians cannot race. Where lists are merged, the longer mark wins.

**Test.** The script, which failed before the fix.

**Cost.** None.

**Elsewhere.** That also keeps [the rule for a roll forward](roll-forward-doubles-finished-output.md) from cutting the other ranks' later rows.
