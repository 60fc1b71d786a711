# A job is not requeued when its first node dies just before the time limit

Script: `test/privileged/slurm/first-node-dies-near-limit.sh`. A model found it.

**How it showed.** The first node dies less than `SlurmdTimeout`, five minutes by default, before the time limit. The job ends as TIMEOUT, and is never requeued.

**Cause.** A guard that is signalled leaves unless the script has failed and the node is down.

**Fix.** That of [killed-run-is-not-requeued](killed-run-is-not-requeued.md). A `kedge run` that lives goes on beating after Slurm's SIGTERM, so three missed beats show that it does not.

**Cost.** The guards need up to 6 s of `KillWait` for that. What they drain in the rest of it is all that reaches the store.
