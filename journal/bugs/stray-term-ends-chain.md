# A stray SIGTERM ended a chain unseen

Script: `test/privileged/slurm/stray-term-ends-chain.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** `kedge run` alone got `SIGTERM`, as from a daemon that frees memory. No job was queued, and no event was sent.

**Cause.** Every such signal was taken for a cancel.

**Fix.** Slurm marks a job as ending before it signals it for a cancel. So a `SIGTERM` in a job that Slurm still runs is no cancel, and the job is requeued. A person's `scancel --signal=TERM` looks the same, and now requeues too: that costs a second `scancel`, where the other mistake costs days in the queue. `SIGINT` still ends the campaign.
