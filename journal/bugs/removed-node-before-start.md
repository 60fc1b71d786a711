# `kedge run` finds no leader in an allocation that has lost a node

Script: `removed-node-before-start.sh`. A model that tested Kedge under Slurm found it. It is open, and 0.3.0 has it too.

**How it showed.** Slurm had taken a dead spare out of the job before `kedge run` began. No agent started, and the job was not requeued.

**Cause.** The job's variables still list the node, so the agents' one step asks for more nodes than the job has, and waits.

**Why it is open.** A fix was built and passed the script, but too late to pass the Slurm tests and a second tester, so it is not in. It asked Slurm first which nodes the job still has, and counted the others as dead.
