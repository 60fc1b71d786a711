# A halt just before the requeue succeeded, and changed nothing

Script: `test/privileged/launch/halt-after-last-status-requeued.sh`. A model found it in 0.6.0, on the real programs.

**How it showed.** The last drain has ended, and the store takes 4 s over the notice of `kedge run`. A `kedge halt` in that time succeeds, and the job is requeued all the same.

**Cause.** `kedge run` decided by its last status, and the leader took halts until the agents ended. With agents that outlive `kedge run`, it took them for 10 s more.

**Fix.** The last look is a command of its own, `REQUEUE`, which the leader logs. The log puts it and any halt in order. An earlier halt is in the answer, and a later one fails, under the next leader too.
The refusal ends when another `kedge run` speaks, or a run begins. A refused halt is still logged, since only a halt ends the agents of a `kedge run` that has died in silence.

If no leader answers within 3 s, the job must still be requeued, or a lost node would end the campaign. So once its agents have ended, `kedge run` also reads the count of halts in the store log.

| Option | Why not |
|---|---|
| Look once more, later | Any look leaves a window behind it. |
| Only read the store log once the agents have ended | Agents may outlive `kedge run`, a requeue at Slurm's `SIGTERM` runs beside the drain, and a halt is taken while the store is down. |
| Let the halt wait until `kedge run` has seen it | The halt must also succeed when `kedge run` is dead, so a timeout would decide. |
| Let the requeued job see the halt and exit, as a member of an ensemble does | The job waits in the queue for nothing, and takes its nodes for a moment. |

A halt that `kedge run` never hears is found by [the next allocation](slurm-restarts-halted-job.md).

**Cost.** One command and one read for each requeue.
