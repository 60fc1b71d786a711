# A job left the queue while Slurm's controller restarted

Script: `test/bugs/review/requeue-asked-once.sh`. A model that tested Kedge under Slurm found it. 0.3.0 has it too.

**How it showed.** A job stopped for `SIGUSR1` while the controller was away for 10 s. In spite of `--requeue` it ended as failed.

**Cause.** `kedge run` asked once.

**Why it is open.** A fix was built and passed the script, but it is not in. It was this. It asks again for up to `--node-wait`, unless the controller has refused. A first try listed the errors of a controller that is away, and missed the very one that the script gives.

The retry is left out for a second reason. It does not check that the job is still in the allocation that asks, so a [first node that returns](returned-first-node-ends-job.md) could requeue its successor.
