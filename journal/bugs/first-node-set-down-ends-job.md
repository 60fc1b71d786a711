# A job whose first node is set down while it still runs ends as FAILED, with no requeue

Script: `test/privileged/launch/first-node-set-down-ends-job.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE. The trigger is ordinary: an administrator runs `scontrol update state=down` on a sick node that still answers.

**Promise:** R9, and run.md: "`--no-kill` keeps the job when Slurm gives a node up. If that is the first node, Kedge drains what the others hold, and requeues the job."

**How it shows:** The job leaves the queue as FAILED (JobLaunchFailure), though it has `--requeue`. Step 3 was saved, and the store has step 1.

**Cause:** With `--no-kill`, Slurm sends SIGKILL to the batch step on the failed node. The node still lives and reports that end, so Slurm completes the job at once. A guard asks only after 10 s of silence.

**Regression:** No. Release 0.5.0 fails too.

**Fix.** Slurm can requeue a job that has ended, and it sends the guards SIGTERM first. A guard then finds that the script has died and that the first node is down, and requeues the job. It drains until Slurm kills it. A job that was cancelled has another reason, and is left alone.

**Test.** The script, which failed before the fix.

**Cost.** The drain has only Slurm's `KillWait`, as after `scancel`. Nothing in a job can hold off that end.
