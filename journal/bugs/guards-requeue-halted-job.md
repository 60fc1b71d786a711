# The guards requeue a halted job

Script: `test/privileged/slurm/guards-requeue-halted-job.sh`, which is expected to fail. A model found it.

**How it shows.** `kedge halt` succeeds, and the first node dies during the last drain. The guards requeue the job, and it runs its model again, though its chain was recorded as over.

**Cause.** The guards ask only Slurm. The requeue resets the time of submission, so the job takes itself for a new chain.

**Fix.** None has been tried yet. This one is proposed. Record with a halt the Slurm job that it ended, and have a later start of that job leave at once.
