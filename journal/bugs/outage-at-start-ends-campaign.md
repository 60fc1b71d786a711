# An outage at the start ends a campaign with --requeue

Script: `test/privileged/slurm/outage-at-start-ends-campaign.sh`, which is expected to fail. A model found it.

**How it shows.** A `--requeue` job that starts during an outage of the store that outlasts `--node-wait` exits, and is not requeued. A `--chain` job is.

**Cause.** Only the chain's code asks for a requeue when the store cannot be opened.

**Fix.** None has been tried yet. This one is proposed. Requeue every stop for time, nodes or an outage, and bound that by a count.
