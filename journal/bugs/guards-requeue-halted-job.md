# The guards requeue a halted job

Script: `test/privileged/slurm/guards-requeue-halted-job.sh`. A model found it.

**How it showed.** `kedge halt` succeeds, and the first node dies during the last drain. The guards requeue the job, and it runs its model again, though its chain was recorded as over.

**Cause.** The guards ask only Slurm. The requeue resets the time of submission, so the job takes itself for a new chain.

**Fix.** `kedge run` gives its guards the store's count of halts as it begins. Before a requeue they take the same last look as it would, after which the leader refuses a halt, and they read the store's log too. If the count has risen, they drain, end the chain and cancel the job. The guards of an ensemble's halted member mark it as halted, and requeue the job for the others.

**Cost.** One more read of the store's log at the start.
