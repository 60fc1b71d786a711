# A job that left for a signal to its own step was called finished

Script: `test/privileged/launch/signal-to-step-called-finished.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After `scancel --signal=USR1 JOB.STEP`, the model leaves at step 3 of 9, and the status is 0.

**Cause.** supervisor/signalled.go:11 hears only the agents.

**Fix.** Slurm signals every process of a step, and not only its tasks. So under `kedge run`, the library in the first and last ranks starts a `cat` with all signals blocked, and reads its pending ones at `kedge_close`. The agent counts that like a signal of its own. The `cat` is a sibling of the rank, so a program that waits for all its children does not wait for it.

These were weighed, and not built. A parent for each task would come between srun and the program, and Kedge's own path may not exist in its container. A wrapper round the program's handlers would break programs that chain them. A process that shares the rank's memory would count twice where Slurm sums its processes' sizes. A call that declares the end would be exact, but no program makes it.

**Test.** The script, which failed before the fix.

**Cost.** Two idle processes for each launch in Slurm. Those two ranks wait 0.2 s in `kedge_close`, since Slurm signals one process after another. A job that goes on after such a signal and finishes gets 75, and 0 from its next run.

**Not covered.** A watched program has no library, so a signal to its step alone is still unseen. So is any on Linux before 5.9, or where there is no `/bin/cat`.
