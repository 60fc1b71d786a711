# A job is not requeued when its first node dies just before the time limit

Script: `test/privileged/slurm/first-node-dies-near-limit.sh`, which is expected to fail. A model found it.

**How it shows.** The first node dies less than `SlurmdTimeout`, five minutes by default, before the time limit. The job ends as TIMEOUT, and is never requeued.

**Cause.** A guard that is signalled leaves unless the script has failed and the node is down.

**Fix.** None has been tried yet. This one is proposed. That of [killed-run-is-not-requeued](killed-run-is-not-requeued.md).
