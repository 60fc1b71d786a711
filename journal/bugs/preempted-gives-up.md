# A preempted job left the queue

Scripts: `preempted-gives-up.sh` and `preempted-not-requeued.sh`. A model that tested Kedge's assumptions about
Slurm found the first, and one that tested Kedge as a new user found the second.

**How it showed.** A job with `--requeue` failed in place of being requeued, if its model exited with 0 at Slurm's SIGTERM, or if it had not yet saved in that allocation.

**Cause.** The agents end at the same signal, so the exit looked like a finish that nobody could confirm. And the rule against requeueing an allocation
that is too short to save anything did not tell a preemption from a time limit.

**Fix.** An exit with 0 [beside lost agents](lost-node-exit-0.md) is now relaunched, and stops in time like any other job. `kedge run` also notes when
the allocation's end moves earlier. Such a job is requeued even if it has saved nothing, and an exit that no agent saw counts as a stop. A limit
that an administrator has lowered causes one requeue and no loop, since it no longer moves in the next allocation.

**Tests.** The scripts.

**Cost.** None. The agents still end at that signal, so a checkpoint that the model takes in answer to it is not saved.

**The script once timed out** on a loaded machine, with the job still there 120 s after its preemption. No log was kept, so each party was frozen in turn.

| What was frozen | The job was pending again after |
|---|---|
| `kedge run`, for good | 65 s, since Slurm ends it. So Kedge cannot cause the timeout. |
| srun, slurmstepd or slurmd, for 25 s at the preemption | 50 s, as usual |
| slurmd, for 25 s at the requeue | 110 s. It missed the order to end the job, which Slurm sent again a minute later. |
| munged, for 15 s as the urgent job was submitted | Never. That `sbatch` failed, the script did not look, and nothing was preempted. |

The last fits the report, and the one before comes near it. The script now checks that `sbatch`, and goes by the job's count of restarts, which does not wait for slurmd. It prints its logs if it times out.
