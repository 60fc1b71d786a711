# A signal to the model's step during its set-up still ends in "the job finished"

Script: `test/privileged/launch/early-signal-to-step-called-finished.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is unusual: `scancel --signal` to the model's own step before it has opened Kedge.

**Promise:** run.md: "A job that exits with 0 after a signal to its step counts as stopped."

**How it shows:** The model notes the signal, and leaves after step 1 of 9. `kedge run` exits with 0.

**Cause:** The witness (client/c/session/witness.c) is started only when the model opens Kedge, so it misses an earlier signal.

**Regression:** No. Release 0.5.0 fails too, but b704ce13 took the warning out of the manual.

**Fix.** srun starts each task through [an escort](../an-escort-for-each-task.md), which is there before the program.

**Test.** The script, which failed before the fix.

**Cost.** That file has it, and the steps that can have no escort.
