# A stray program joined another Slurm job's agent

Script: `stray-rank-in-slurm.sh`. A model that tested Kedge as a new user found it.

**How it showed.** Two jobs shared a node, and the second was started without `kedge run`. It resumed from the first job's
checkpoint and saved its own state there. The first job was relaunched from that, and ended with status 0 and a wrong sum.

**Cause.** A rank that names no store takes the only agent on its node. The agent refused such a rank only if `kedge run` had
started it outside Slurm.

**Fix.** An agent of a Slurm allocation reads the `SLURM_JOB_ID` of such a rank from the process at the other end of the socket,
and admits it only if that is the agent's own job. Refusing every rank with no store would have been simpler, but agents that a
job script starts by hand serve such ranks rightly.

**Tests.** The script, and `TestARankWithNoStoreMustBeOfTheAgentsSlurmJob`.

**Cost.** A rank that reaches the node outside the job, as through ssh, or whose environment was cleared, must now set `KEDGE_STORE`. The refusal says so.
