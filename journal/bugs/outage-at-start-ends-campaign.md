# An outage at the start ends a campaign with --requeue

Script: `test/privileged/slurm/outage-at-start-ends-campaign.sh`. A model found it.

**How it showed.** A `--requeue` job that starts during an outage of the store that outlasts `--node-wait` exits, and is not requeued. A `--chain` job is.

**Cause.** Only the chain's code asks for a requeue when the store cannot be opened.

**Fix.** [One function](../one-ending.md) requeues every stop for an outage. Such starts are spaced out and bounded, which `failed-starts-are-spaced-out.sh` shows.

**Cost.** The job pauses in the queue for 5 minutes at least.
