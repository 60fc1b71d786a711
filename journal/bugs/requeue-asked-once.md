# A job left the queue while Slurm's controller restarted

Script: `requeue-asked-once.sh`. A model that tested Kedge under Slurm found it. 0.3.0 has it too.

**How it showed.** A job stopped for `SIGUSR1` while the controller was away for 10 s. In spite of `--requeue` it ended as failed.

**Cause.** `kedge run` asked once.

**Fix.** It asks again for up to `--node-wait`, but only three times of a controller that answers. Before each try it reads the job's `RestartCnt`, and stops if that has risen.
So neither a lost answer nor a [first node that returns](returned-first-node-ends-job.md) requeues the next allocation.

**Attempts that failed.** One listed the errors of a controller that is away, and missed the very one that the script gives. Another retried without reading the count.

**Tests.** The script, and `TestAJobIsRequeuedOnceAndOnlyByItsOwnAllocation`.

**Cost.** The job keeps its nodes while it waits for the controller.
