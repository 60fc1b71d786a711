# The guards' own scancel ended a chain

Script: `test/privileged/slurm/guards-cancel-ends-chain.sh`. A model found it.

**How it showed.** The first node of a chain with `--no-requeue` died. The guards cancelled the idle job, the successor took that for the user's cancel, and nobody was told.

**Cause.** The guards did not give up the turn, so the successor went by Slurm's word.

**Fix.** They free the turn before they cancel the job.

**Cost.** One write to the store. If that fails, the successor still takes the cancel for the user's.
