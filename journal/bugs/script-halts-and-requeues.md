# A script that halted and requeued itself no longer went on

Script: `test/privileged/slurm/script-halts-and-requeues.sh`. A model found it.

**How it showed.** A script answered its warning with `kedge halt; wait; scontrol requeue`. Its next allocation left at once, and nobody was told.

**Cause.** [Any halt barred a requeued job](slurm-restarts-halted-job.md), even one that `kedge run` had heard and carried out.

**Fix.** The last notice of a run that has heeded its halt names no allocation, so it bars none. A run that has also had SIGTERM still names its own, since Slurm may be requeueing it.

**Cost.** If Slurm requeues a halted job after that notice, as for a node that fails in the rest of the script, the model runs on.
