# A watched program that left for a signal to its own step is called finished

Script: `test/privileged/launch/signal-to-watched-step-called-finished.sh`. A model found it, as what remains of [the same bug with the library](signal-to-step-called-finished.md). Its trigger: plain use.

**How it shows.** After `scancel --signal=USR1 JOB.STEP`, the program leaves at step 3 of 9, and the status is 0.

**Cause.** Slurm signals only that step's processes, and none of those is Kedge's.

**Still open.** Two ways to put a witness there were weighed, and neither was built. A wrapper round each task needs Kedge's path inside the task's container, and does not go with `--multi-prog` or `--bcast`.
A task prolog would replace the user's own. Either would break jobs that work today.
