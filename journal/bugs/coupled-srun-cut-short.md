# A coupled job's second program was killed as it wrote

Script: `test/privileged/launch/coupled-srun-cut-short.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** In `srun ./ocean : ./ice`, if the second program still writes 5 to 10 s after the first has exited and all have closed Kedge, `kedge run` kills it and exits with 0. Its result had 7 rows of 25.

**Cause,** by the finder's reading. slurm/step.go:71 looks for the step only on rank 0's host, and :58 then makes up a success.

**Fix.** `kedge run` notes the step of each program while the ranks are connected. It takes srun for stuck only once Slurm lists none of them, so no task is left to kill.

**Cost.** One `squeue` for each program, once a launch.
