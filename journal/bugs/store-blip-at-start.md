# Five seconds without the store ended a job at its start

Script: `store-blip-at-start`. A model that imitated sites' habits found it.

**Cause.** Agents wait for the store, but `kedge run` read it a few times before it started them, and took any error as final.

**Fix.** One loop surrounds all that comes before the first launch. If that fails while the store is away, it waits for up to `--node-wait`, and then exits with 75. A retry at each read would have missed the next read to be added.
