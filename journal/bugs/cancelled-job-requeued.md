# A cancelled job came back

Script: `cancelled-job-requeued.sh`. The model that fixed [the requeue's retry](requeue-asked-once.md) saw it in Slurm's source, and the script repeats it.

**How it showed.** A job with `--requeue` was cancelled while it drained its last checkpoint. It went back into the queue.

**Cause.** The stop had been decided before the cancellation, and Slurm obeys `scontrol requeue` for a cancelled job too.

**Fix.** `kedge run` asks how the job stands before it requeues it. It leaves one alone that Slurm is ending for another reason than its time limit.

**Tests.** The script, and `TestAJobIsRequeuedOnceAndOnlyByItsOwnAllocation`.

**Cost.** None.
