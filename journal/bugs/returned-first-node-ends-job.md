# A first node that returns ends the requeued job

Script: `returned-first-node-ends-job.sh`. A model that tested Kedge under Slurm found it. 0.3.0 has it too.

**How it showed.** The first node was frozen, and the job was requeued. When the node returned, its old `kedge run` launched into the new allocation, and the new one gave up with 70.

**Cause.** The supervisor followed the store to any leader, and compared that leader's allocation with its own only before the first launch.

**Fix.** Every status passes one check. Once a leader of its own allocation has answered, one of another and in a later epoch ends `kedge run` with 70. It then drains nothing, posts nothing and requeues nothing.
After a freeze, or while no leader answers, it also asks Slurm whether the job has been requeued.

A first version passed the script, but its log showed the new allocation losing its ranks and agents. Slurm numbers a requeued job's steps from 0 again, and each old srun cancelled its namesake as it was ended.
So the old `kedge run` now kills all of its processes at once.

**Tests.** The script, and `TestOnlyALaterAllocationEndsASupervisor`.

**Cost.** One `squeue` every 10 s while no leader answers.

**Not covered.** An old srun that notices its dead step before `kedge run` has an answer still cancels its namesake. The new allocation takes that for a crash, or for the loss of every agent, which a `--diskless` job's saved checkpoints do not survive.
