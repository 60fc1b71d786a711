# A store that denied access ended every agent

Scripts: `store-denied-ends-agents`, from a model that tested the control plane, and `store-readonly-agents-exit`, from one that checked recorded histories.

**How it showed.** The store answered "permission denied" or "read-only" for a while, and the leader died meanwhile. Every other agent looked at the
store and exited. Diskless ones took saved work with them.

**Cause.** One error code stood both for "another allocation has this store", which is final, and for the file system's refusals.

**Fix.** The final refusals carry `epoch.ErrNotOurs`. Once an agent has joined an epoch, nothing else ends it. That includes a log that does not match the
store's data, for which it now waits until `kedge recover` has run, as the manual says.

**Tests.** The scripts.

**Cost.** None. An agent that meets such a store at its very start still exits with the reason.
