# A helper's SIGUSR1 kept a job from finishing

Scripts: `test/privileged/launch/warned-helper-bars-finish.sh` and `signalled-second-model-called-finished.sh`. A model found it by reading, and another showed it on the real programs.

**How it showed.** A finished job exited with 75 at every run, if its script ended a helper's Slurm step with SIGUSR1.

**Cause.** `kedge sigwatch` reports a signal to any step that `kedge launch` starts.

**First attempt, undone.** A script's library job went only by its ranks' word, so a signal to a step that had not opened Kedge was ignored. It was blamed for a hang under `proctrack/pgid`, [which had another cause](pgid-step-end-hangs.md).

It was still not applied again, because it guesses. The two scripts are runs that Kedge cannot tell apart. In each, a model saves and closes, and another step gets SIGUSR1 and exits with 0 without having opened Kedge. In one that step is a monitor, and the job has finished. In the other it is a second model, which has not begun. The guess would turn a needless 75 into a false 0.

**Fix.** The script declares it, with `kedge launch --helper`. Such a step is placed like any other, but is not watched for signals, and does not count as the script's use of `kedge launch` for its model. The flag counts only on the command line, since a variable would reach the model's step too. The message of the 75 names it.

**Tests.** The first script now gives the flag, and still fails without it. The second shows that an undeclared step's signal counts.

**Cost.** None. A script that ends its helpers with SIGTERM needs no flag, as before.
