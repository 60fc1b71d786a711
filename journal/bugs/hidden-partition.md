# Slurm showed no steps or nodes of a hidden partition

Scripts: `hidden-partition-never-shrinks`, `hidden-partition-keeps-old-step` and `hidden-partition-ends-job`. A model found all three in release 0.7.0.

**How it showed.** An ordinary user's job ran in a partition with `Hidden=YES`. It never shrank for its last drain. The step of a killed srun was never cancelled, so hung ranks stayed beside the next launch. And if its first node was set down, the job failed with no requeue.

**Cause.** Slurm leaves such a partition's steps and nodes out of its answers, even to the job's owner, unless it is asked for all. The earlier tests ran as root, who sees everything.

**Fix.** Each question about steps or nodes has `--all`. Questions about a job name its ID, and were answered already. A site that hides its nodes with `PrivateData` [is still open](hidden-first-node-ends-job.md).

**Cost.** None.
