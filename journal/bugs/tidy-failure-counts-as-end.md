# A relaunch that never opens Kedge finishes the job, if the failed launch had called kedge_close

A model found it. The class is WRONG, and the trigger is an ordinary fault. 0.5.0 had it too: it is a case of relaunch-exits-before-open that 7ec89426 misses.

run.md says that a program has failed "if it never opened Kedge in a job that is unfinished" (R1). A model meets an error at step 3 of 9, closes Kedge and exits with 1. `kedge run` counts that as a failure and relaunches. The relaunch stops with status 0 before it opens Kedge, and `kedge run` says "the job finished" and exits with 0.

`noteEnd` in internal/launch/supervisor/outcome.go looks only at how the ranks left Kedge, and not at the launch's exit status. A script may have failed after its model's end, but when the rank itself or its `srun` or `mpirun` has failed, the job is not finished.

**Fix.** A launch that fails by itself leaves the job unfinished, unless its command is a script that starts the ranks.

**Test.** `test/privileged/launch/tidy-failure-counts-as-end.sh`.

**Cost.** A script that is started as a rank, and fails after its model's end, can no longer skip the model: Kedge cannot tell it from this model.
