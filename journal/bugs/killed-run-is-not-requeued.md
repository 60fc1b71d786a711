# A job is not requeued when `kedge run` alone is killed

Script: `test/privileged/slurm/killed-run-is-not-requeued.sh`, which is expected to fail. A model found it.

**How it shows.** In Slurm, `kedge run` alone is killed, as by the kernel when memory runs out. The job ends as FAILED with no drain, no requeue and no event, and a chain has no successor that early.

**Cause.** A guard that is signalled acts only if the first node is down.

**Fix.** None has been tried yet. This one is proposed. A guard that is signalled without having heard the last beat requeues the job, unless a person has cancelled or halted it.
