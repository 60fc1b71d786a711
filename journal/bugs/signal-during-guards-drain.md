# A SIGTERM during the guards' drain leaves the job idle, with no requeue

Script: `test/privileged/launch/signal-during-guards-drain.sh`.

**Found by** a model that tested a fix.

**Class:** HANG. The trigger is unusual: the first node dies, and Slurm signals the steps during the drain, as with `--signal=TERM@600` and no `B:`.

**Promise:** R9: under `--no-kill`, losing the first node requeues the job.

**How it shows:** All guards end. The agents outlive the signal, and the job stays RUNNING with no script and no guard, so nothing can requeue it.

**Cause:** The guard's context ends on SIGTERM (cmd/kedge/main.go). `Guard` then calls `vacate` with that context, and `guardFor` returns. Only the dead `kedge run` would replace a guard.

**Regression:** Yes, from 512a5930. Release 0.5.0 has requeued the job by then. Its gap was about 10 s, and is now a whole drain.

**Fix.** At a signal, a guard asks Slurm how the job stands, and leaves only if the allocation is ending. It asks again between its drain and the requeue, so it requeues neither a job that was cancelled meanwhile nor the job's next allocation.

**Test.** The script, which failed before the fix. `cancel-during-guards-drain.sh` shows that a cancelled job stays so.

**Cost.** One `squeue` for each guard and signal.
