# A job started over after a purge

Scripts: `purged-store-starts-over`, `purged-store-of-old-release`, `new-store-hides-undrained`, and `finished-job-makes-way`, which guards against refusing too much. A model that imitated sites' habits found it.

**How it showed.** A purge took the store's files between two allocations. The job ran from step 0 and exited with 0, on a node that held two whole checkpoints.

**Fix.** [Only `kedge init` makes a store](../making-a-store.md), and `kedge recover --from` goes on from the nodes' copies.
