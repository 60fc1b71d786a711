# A Slurm job took the store from keepers that had only a pin

Scripts: `test/privileged/slurm/slurm-job-ousts-keepers-of-pin.sh`, and `slurm-job-ousts-holder-of-pin.sh` for the same mistake with an ordinary job. A model found it in release 0.7.0.

**How it showed.** Diskless keepers had the only copies of a pin, and stood still for 15 s. The next job claimed the store, though Slurm still ran theirs, and the pin was gone.

**Cause.** The start knew of keepers only from the job's notice, which names them only if the newest checkpoint is undrained.

**Fix.** It [goes by the store log](../who-holds-undrained-work.md), and claims nothing over any allocation that Slurm still runs.

**Cost.** One more `squeue` at such a start. A job that starts beside a frozen one waits for up to `--node-wait`, and then stops.
