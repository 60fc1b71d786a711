# One allocation that saves nothing ends a campaign

Script: `test/privileged/slurm/one-bad-start-ends-requeues.sh`. A model found it.

**How it showed.** One allocation that saves nothing, as when `MPI_Init` hangs once, ends a `--requeue` campaign with "it needs a longer allocation", though earlier ones of that length saved. The user does get `gave-up`.

**Cause.** The supervisor judges each allocation by itself.

**Fix.** The count of allocations in a row with no later step, which a chain had, now serves `--requeue` too, and only the second ends the campaign.

**Cost.** A job whose allocations are too short uses one more of them.
