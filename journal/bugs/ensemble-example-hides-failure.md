# The ensemble's example succeeded though every member failed

Script: `test/privileged/launch/ensemble-example-hides-failure.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** Every member gives up with 70, yet the job is COMPLETED with status 0, so `afterok` jobs would start.

**Cause,** by the finder's reading. examples/slurm/ensemble.sbatch:24 drops the statuses, and `kedge ensemble` gives 0.

**Fix.** The example waits for each member, and exits with a failed one's status. `kedge ensemble` keeps its own status, since scripts call it to look at members that still run.

**Cost.** None.

**Elsewhere.** The short example in the manual also drops the statuses, and now says so.
