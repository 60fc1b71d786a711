# A preempted job that waited for its first save was not requeued

Script: preempted-first-save-not-requeued. A model that tested the fixes to `kedge run` found it. It takes `PreemptMode=CANCEL`, `--diskless` agents, one domain, and a drain that outlasts the grace time and `KillWait`.

**How it showed.** The job was preempted, took its first checkpoint, and exited. `kedge run --requeue` waited for that drain through Slurm's `SIGTERM`, until it was killed. The job left the queue as PREEMPTED.

**Promise.** `--requeue` requeues "unless the allocation saved nothing and was not preempted, or you have cancelled the job" (run.md).

**Cause.** `Run` requeues only after `finish`, which now waits in `awaitFirstSave`. `watchDrain` gives up after a signal only if the agents have gone, and diskless agents outlive `SIGTERM`.

**The code before 1c00f3fb** requeues the job at the deadline. For a later save it fails in the same way, so the cause is old, and 1c00f3fb brought it to first saves. **0.3.0** does not requeue either, for another reason ("it saved no checkpoint").

**Fix.** If a requeue is due, the wait for a first save ends with the allocation.

**Test.** The script, which fails without the fix.

**Cost.** A first save that would have ended within `KillWait` is dropped. No call had reported it as saved.

**Not covered.** The wait for a later save is unchanged, since ending it early could drop a checkpoint that was reported as saved. See [preempted-later-save-not-requeued](preempted-later-save-not-requeued.md).
