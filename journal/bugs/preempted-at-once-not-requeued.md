# A job that was preempted with no grace time was not requeued

Script: `test/privileged/launch/preempted-at-once-not-requeued.sh`.

**Found by** a model that followed a lead, on the real programs.

**How it showed.** With `PreemptMode=CANCEL` and `kedge run --requeue`, the job drained and ended as PREEMPTED.

**Cause.** Its SIGTERM came before any new end, so it was taken for a scancel.

**Fix.** After a stop for a signal, `kedge run` asks Slurm. If the job's end is its time of preemption, it is requeued.

**Cost.** One `squeue` before that drain, of 3 s at most.
