# Nothing is drained when Slurm kills a job's script

Script: `test/privileged/slurm/killed-script-leaves-no-drain.sh`. A model found it while it traced a guard.

**How it showed.** The manual said that a job whose first node is set down gets a drain for Slurm's `KillWait`. It got none, and nor did one whose `kedge run` was killed. The earlier test checked only the requeue.

Slurm 22.05 was also seen to kill a requeued job's script with a late order, which was meant for the allocation that had lost the same first node. That job failed unseen. The order is the same SIGKILL to the batch step (`kill_step_on_node`), so the script sends that. The late order itself was not reproduced again.

**Cause.** In Slurm, an agent took the end of its input for its dismissal, and that input ends with `kedge run`.

**Fix.** `kedge run` now dismisses these agents with a word too. One whose input ends without it waits 2 s for Slurm's SIGTERM, and then stays until the job is idle. The guards [requeue the job or tell the user](killed-run-is-not-requeued.md).

**What is left.** If the script is killed in the seconds before its guards have started, nothing of Kedge's is left to act.

**Cost.** Such a job may take all of `KillWait` to leave its nodes. If only the agents' `srun` is killed, they end 2 s later than before.
