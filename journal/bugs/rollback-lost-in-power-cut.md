# A rollback that was cut short left a job that could not be restored

**Found by** a model that tested the record of a job's history (`rollback-lost-in-power-cut`,
`rollback-not-durable`), and by others in `rollback-interrupted` and `rejection-waits-for-drain`.

**How it showed.** After a rollback and a restart of the agents, every restore failed, though the store had every byte. The
command could also exit with 0 and name "checkpoint 0", and a program that rejected its newest checkpoint had to wait until that
one was drained.

**Cause.** The store log learnt that the newer checkpoints were passed over long before the rollback's manifest was written,
because the manifest waited in the drain's queue. A later epoch took the rollback's record for one with no bundles in the store.
The command took a checkpoint that had been collected for one that was finished.

**Fix.** The manifest is written at once, and the gap enters the log together with it. A record that 0.3.0 has left on the nodes
is given its source's directory. The command succeeds only if the log has its gap. See [the design](../rollback-once.md).

**Tests.** `TestARollbackDoesNotWaitForTheDrainInHand`, `TestARollbackThatAnEarlierReleaseLeftOnTheNodesUsesItsSourcesFiles`, and
the four scripts.

**Cost.** After a rollback to a durable checkpoint, restores wait while the store is down.
