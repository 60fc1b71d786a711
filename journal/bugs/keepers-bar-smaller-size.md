# After keepers, a job takes no smaller size

Script: `test/privileged/slurm/keepers-bar-smaller-size.sh`. A model found it.

**How it showed.** Keepers have the job, and in the next allocation one node more than the spares has no agent. With `--sizes` it does not take the smaller size, as it does with no keepers. It idles for `--node-wait`, exits with 75, and is not requeued.

**Cause.** The lobby needs all nodes but the spares, and never asks for a requeue.

**Fix.** With `--sizes`, the lobby asks keepers for the job once most of its nodes wait, and the supervisor then chooses the size as it does with no keepers. An allocation that gives up on keepers has stopped for want of nodes, so it is requeued or tells the user. A holder that runs the model is still asked only by a whole allocation.

**Cost.** The missing node is waited for 30 s longer than with no keepers.
