# A job is not requeued when `kedge run` alone is killed

Script: `test/privileged/slurm/killed-run-is-not-requeued.sh`. A model found it.

**How it showed.** In Slurm, `kedge run` alone is killed, as by the kernel when memory runs out. The job ends as FAILED with no drain, no requeue and no event, and a chain has no successor that early.

**Cause.** A guard that is signalled acts only if the first node is down.

**Fix.** A guard that is signalled while Slurm ends the job, and hears no more beats, [ends the run in its launcher's place](../what-guards-decide.md). It requeues a job with `--requeue` or `--chain`, and tells the user of any other. It leaves a cancelled or halted job alone.

**Test.** The script, and `TestWhatFollowsEachLoss`. `successor-waits-for-accounting.sh` relied on this bug for a job that ends unrecorded, and now forbids the requeue.

**Cost.** If the store has gained no checkpoint in that allocation, the job stays in the queue for five minutes, and longer each time.
