# signal-to-step-called-finished

Script: `test/privileged/launch/signal-to-step-called-finished.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After `scancel --signal=USR1 JOB.STEP`, the model leaves at step 3 of 9, and the status is 0.

**Cause,** by the finder's reading. supervisor/signalled.go:11 hears only the agents.

**Fix.** None, and the script is expected to fail. Slurm delivers such a signal only to the step's tasks, so neither the agents nor the witness step have it, and the model's calls are those of one that has finished. Two ways were weighed and not built. A parent of Kedge's for each task would see it, but would come between srun and the program, for `--multi-prog`, `--bcast` and debuggers. A call by which a program declares its end would be exact, but no existing program makes it.
