# A sick or rationed controller ended or delayed the job

Scripts: `rate-limit-delays-relaunch.sh`, `controller-fails-at-start.sh`, `dead-node-leaves-no-guards.sh` and `unfit-job-not-told.sh`, in `test/privileged/slurm`. A model found them in 0.6.0.

**How it showed.** Under a limit on calls, a recovery took 85 to 130 s. One `squeue` that timed out at the start ended the job with no requeue. Nothing said that a job could not be requeued, or lacked `--no-kill`.

**Cause and fix.** See [the design](../calls-to-slurm.md).

**Cost.** A job can be down to five of its eight guards before any is replaced. A node that is silent and then comes back with no agent gets one up to 5 s later.
