# A drain that was passed over stopped all saving

**Found by** a model that tested the control plane (`one-domain-never-saves`), and by one that tested the operator's tools
(`rollback-retried-never-saves`).

**How it showed.** An agent or a command ended between a manifest and its log entry, and the user then rolled back. In one domain
the next allocation skipped every checkpoint, and in more its last drain hung.

**Cause.** The next epoch adopted the drain as one that is saved through the store, and later commits queued behind it. It was
passed over, so nothing was going to finish it.

**Fix.** Nothing waits for such a checkpoint once it is passed over, and no commit queues behind one that is not whole.

**Tests.** The two scripts.

**Cost.** None.
