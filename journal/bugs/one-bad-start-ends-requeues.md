# One allocation that saves nothing ends a campaign

Script: `test/privileged/slurm/one-bad-start-ends-requeues.sh`, which is expected to fail. A model found it.

**How it shows.** One allocation that saves nothing, as when `MPI_Init` hangs once, ends a `--requeue` campaign with "it needs a longer allocation", though earlier ones of that length saved. The user does get `gave-up`.

**Cause.** The supervisor judges each allocation by itself.

**Fix.** None has been tried yet. This one is proposed. Give up only after two such allocations in a row.
