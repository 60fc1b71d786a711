# The Slurm example left the agent no core

**How it showed.** A model read the example beside [the rule for a free core](../cores.md). It asked for two tasks a node, and for no more processors than those.

**Cause.** Where Slurm shares nodes, a job has only the cores that its tasks ask for. To lower `--ntasks-per-node` then frees no core for the agent: it gives one back to the site.
`srun` also binds tasks by itself only when they fill the node.

**Fix.** The examples take whole nodes, and `job.sbatch` binds its ranks. `--core-spec` was passed over, since it keeps the agents' step off that core too.
`test/privileged/slurm/example-leaves-a-core.sh` runs the example under a Slurm that binds tasks. That Slurm has no cgroups, so its agents see more than the one free core.
