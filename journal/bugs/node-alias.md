# Agents were not reached if Slurm's node names were not host names

Script: `node-alias.sh`. A model that tested Kedge's assumptions about Slurm found it.

**How it showed.** srun worked, but no cluster formed, and the job never started.

**Cause.** An agent gave out its `NodeName` as its address, which may be any word if `NodeHostname` is set.

**Fix.** If that name differs from the host's own and does not resolve, the agent gives out the host's own. The node keeps Slurm's name for all else.

**Test.** The script.

**Cost.** Such an agent looks the name up as it starts.
