# A job was given up on a node that Slurm had removed

Script: `removed-node-keeps-ranks.sh`. A model that tested Kedge under Slurm found it. 0.3.0 has it too.

**How it showed.** One node's slurmd hung, and Slurm took the node out of the job. Its agent still answered, so Kedge launched there three times in two seconds and gave up, with a spare idle.

**Cause.** Only a silent agent counted as a lost node, so srun's refusals counted as crashes.

**Fix.** After a failed launch, `kedge run` asks Slurm which nodes the job still has. The others count as dead, whatever their agents say.

**Test.** The script.

**Cost.** One `squeue` for each failed launch, which may wait 3 s for a controller that is away.
