# A job stays idle if its first node dies before its guards have started

Script: `test/privileged/slurm/first-node-dies-before-guards.sh`, which is expected to fail. A model saw it once, in a successor.

**How it shows.** The first node of a job with `--no-kill` dies while the script has yet to start `kedge run`, or while that waits for the store or for its turn. Slurm keeps the allocation with nothing in it, until its time limit or until that node registers again.

**Cause.** Slurm does not requeue a `--no-kill` job for the loss of its batch host. The source of 22.05.8 and of 26.11.2 agree on that. Only a guard does, and none has started.

**Why it is open.** No process of Kedge's is in the job at that moment, so nothing in it can act. Guards could start before the waits, which would shorten the window and cost a step for each successor that goes back to the queue. That was not built. The alert `KedgeJobNotBack` fires.
