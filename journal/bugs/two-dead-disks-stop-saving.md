# Dead disks on a node and its partner stopped all saving

Scripts: `two-dead-disks-stop-saving` and `all-dead-disks-stop-saving`. A model that tested the core under load and faults found it. Release 0.3.0 has it too.

**How it showed.** The disks of a node and of its only partner died. Every call was skipped with "no disk can take the copy", though a neighbor's disk and the store were well.

**Cause.** A node looked for the synced copy only among its partners, and the leader did not count such a skip as a reason to save through the store.

**Fix.** It also asks its neighbors. If none has a sound disk either, the run turns to the store, as when the other domains have no room.

**Tests.** The scripts.

**Cost.** About three calls are skipped before the run turns to the store. It tries two domains again once a disk recovers or a domain returns, as `TestARunLeavesTheStoreOnceItsDisksRecover` shows, and otherwise after 12 hours. A try that fails costs those skips again.
