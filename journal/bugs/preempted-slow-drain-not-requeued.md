# A preempted job was not requeued once its grace time was over

Script: `preempted-slow-drain-not-requeued.sh`. A model that tested [the fix for cancelled jobs](preempted-cancelled-requeued.md) found it. 0.3.0 did not requeue it either.

**How it showed.** The site cancelled preempted jobs, and the drain outlasted the grace time. The log said that the job was requeued, and it left the queue.

**Cause.** Slurm shows that job as it shows one that its user has cancelled.

**Fix.** Kedge keeps the end that Slurm gave while the job ran. A preempted job that was ended no earlier than that is requeued. The log also says when a job is not.

**Test.** The script, and `TestAJobIsRequeuedOnceAndOnlyByItsOwnAllocation`.

**Cost.** None.

**Not covered.** A site that cancels with no grace time. To requeue any job that ended in the second of its preemption was tried, and brought back one that its user had cancelled at once.
