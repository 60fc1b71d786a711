# A job that was cancelled in its grace time came back

Script: `preempted-cancelled-requeued.sh`. A model that tested the fixes to `kedge run` found it. It is [an earlier bug](cancelled-job-requeued.md) by another path.

**How it showed.** The user cancelled a preempted job while it drained, and Kedge requeued it.

**Cause.** Any job that had been preempted was taken for one that nobody had cancelled.

**Fix.** That exception is gone. Slurm itself requeues a job at the end of its grace time, unless the site has it cancelled.

**Test.** The script.

**Cost.** Under `PreemptMode=CANCEL`, a job that had not drained by the end of its grace time [stayed cancelled](preempted-slow-drain-not-requeued.md).
