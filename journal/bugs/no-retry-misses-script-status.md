# A script's own exit status was replaced by a task's

Script: `test/privileged/launch/no-retry-misses-script-status.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A Slurm script exits with 42 after a failed srun. With `--no-retry 42` it is launched four times.

**Cause,** by the finder's reading. slurm/step.go:41 puts a task's status in the script's place (start.go:176).

**Fix.** A script's status stands, unless it is above 128. That is how srun reports the tasks that it has ended, and only then does the first failed task's status take its place.

**Cost.** None.
