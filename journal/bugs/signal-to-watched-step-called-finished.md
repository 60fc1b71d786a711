# A watched program that left for a signal to its own step is called finished

Script: `test/privileged/launch/signal-to-watched-step-called-finished.sh`. A model found it, as what remains of [the same bug with the library](signal-to-step-called-finished.md). Its trigger: plain use.

**How it shows.** After `scancel --signal=USR1 JOB.STEP`, the program leaves at step 3 of 9, and the status is 0.

**Cause.** Slurm signals only that step's processes, and none of those is Kedge's.

**Fix.** srun starts each task through [an escort](../an-escort-for-each-task.md), which needs no library.

**Test.** The script, which failed before the fix.

**Cost.** That file has it, and the steps that can have no escort.
