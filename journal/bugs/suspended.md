# A job that Slurm had suspended was stopped, or called hung

Scripts: `suspended.sh` and `suspended-called-hung.sh`. A model that tested Kedge's assumptions about Slurm found both.

**How it showed.** After `scontrol resume`, `kedge run` stopped the job for a deadline that had since moved, or killed it for its silence.

**Cause.** Slurm stops `kedge run` with the rest of the job, and it took the time that had passed for time in which the job had run.

**Fix.** When one of its looks comes more than four seconds late, `kedge run` asks Slurm for the job's end before it decides. The ranks' silence
starts again, its other waits are lengthened by the gap, and the agents get a moment to find each other.

**Tests.** The scripts.

**Cost.** None.
