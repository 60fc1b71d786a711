# Two allocations of a chained job had one name

Script: `chained-job-keeps-allocation.sh`. A model that tested the fixes to `kedge run` found it. It is older than the fixes.

**How it showed.** A job that a requeued job had submitted did not resume after its own requeue. Its agents waited for the first allocation's nodes.

**Cause.** Slurm 22.05 sets `SLURM_RESTART_COUNT` only after a requeue, so the job had its parent's 1 in both allocations.

**Fix.** If Slurm counts no restart, `kedge run` sets the variable to 0 for all that it starts. Any other count is left alone, since a first node that returns must not take on its successor's.

**Test.** The script.

**Cost.** None.

**Not covered.** Agents and ranks that are started without `kedge run`.
