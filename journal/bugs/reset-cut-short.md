# A reset that never reached the store deleted the saved checkpoints

**Found by** a model that tested the leads that earlier testers had left.

**How it showed.** The store was read-only, so `kedge reset` timed out. The next allocation neither started over nor had the
newest checkpoint.

**Cause.** The nodes were told to drop their copies and records as soon as the leader had the reset in memory.

**Fix.** Retention is suspended until the store log has the reset. The first attempt did that only at the start of each step, and
the script still failed: the orders of the very step that made the reset told the nodes to forget their records. The test now
looks at every step.

**Tests.** `TestAResetDropsNothingUntilTheStoreLogHasIt`, and the script.

**Cost.** None, since the first save after a reset waits for the store anyway.
