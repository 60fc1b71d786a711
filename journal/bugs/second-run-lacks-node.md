# `kedge run` found no leader in an allocation that had lost a node

Scripts: `second-run-lacks-node.sh` and `removed-node-before-start.sh`. A model that tested the launcher saw it once, and one that tested Kedge under Slurm found it again.

**How it showed.** Slurm had taken a dead node out of a job with `--no-kill`. The script's next `kedge run` waited for a leader that never came, though it had a spare.

**Cause.** The job's variables still list the node. So the agents' one step asked for more nodes than the job had, and Slurm kept it waiting.

**Fix.** `kedge run` first asks Slurm which nodes the job still has, and counts the others as dead. If too few are left, `--requeue` applies.

**Tests.** The scripts.

**Cost.** One more `squeue` at the start. If Slurm has yet to notice the death, the step fails after 10 s, and the agents are then started one by one.
