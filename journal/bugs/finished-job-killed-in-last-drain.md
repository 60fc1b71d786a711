# A finished job that was killed in its last drain ended unseen

Script: `test/privileged/slurm/finished-job-killed-in-last-drain.sh`. A model found it while listing the ways out of `kedge run`.

**How it showed.** A job with `--requeue` finished, and Slurm ended its allocation before the last drain was done. It was not requeued, and no event came.

**Cause.** Only a job that had already stopped for time was requeued at Slurm's `SIGTERM`.

**Fix.** [The ending](../one-ending.md) is decided at that signal for any job that is to go on by itself, with the drain counted as unfinished.

**Cost.** If the drain still ends within Slurm's `KillWait`, a `--requeue` job has one more allocation, which finds nothing left to do.
