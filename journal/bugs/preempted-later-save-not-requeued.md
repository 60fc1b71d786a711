# A preempted job whose last drain outlasts `KillWait` is not requeued

Script: preempted-later-save-not-requeued. A model that tested the fixes to `kedge run` found it. It is older than 1c00f3fb.

**How it shows.** As in [preempted-first-save-not-requeued](preempted-first-save-not-requeued.md), but the job has saved before. It leaves the queue as PREEMPTED, and has to be submitted again.

**Promise.** `--requeue` requeues a preempted job (run.md).

**Cause.** `Run` requeues only after the last drain. Diskless agents outlive `SIGTERM`, so `kedge run` waits for that drain until Slurm kills it.

**Why 0.4.0 left it.** Ending the wait with the allocation would drop a saved checkpoint whose drain ends within `KillWait`. The requeue would have to be asked for while the drain goes on, and that was not tried.

**Closed** in that way, after [a trial in Slurm](../the-last-drain.md#the-requeue).
