# After a killed launcher, the successor excluded the dead job's nodes

Script: `test/privileged/slurm/successor-excludes-dead-holders-nodes.sh`. A model found it.

**How it showed.** A chain of 3 nodes ran with `--no-requeue` in a partition of 4, and its `kedge run` was killed. The successor started while the guards still held a node, and went back to the queue with the dead job's nodes excluded. It could never run, and nobody was told.

**Cause.** A job that Slurm is still ending counts as alive, and the guards did not give up the turn.

**Fix.** If they do not requeue the job, they free the turn and let the queued jobs have its nodes, as `kedge run` does. A successor that comes sooner, on nodes of a holder that Slurm is ending, asks again for up to a minute before it goes back.

**Cost.** One write to the store, and a question to Slurm for each queued job.
