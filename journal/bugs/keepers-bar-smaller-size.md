# After keepers, a job takes no smaller size

A model found it. The tree has no script for it. Its trial races the keepers' drain against two starts of Slurm jobs, so it would not fail every time on a busy machine.

**How it shows.** Keepers have the job, and in the next allocation one node more than the spares has no agent. With `--sizes` it does not take the smaller size, as it does with no keepers. It idles for `--node-wait`, exits with 75, and is not requeued.

**Cause.** The lobby needs all nodes but the spares, and never asks for a requeue.

**Fix.** None has been tried yet. This one is proposed. The lobby asks once some size fits. An allocation that gives up on keepers starts afresh or is requeued.
