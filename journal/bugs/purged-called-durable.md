# A checkpoint whose files were purged was called durable

**Found by** a model that tested the operator's tools (`purged-called-durable` and `found-again-not-in-store`).

**How it showed.** A purge took files from the store between two allocations, while the nodes still had copies. The next agents
listed the checkpoints as durable, wrote nothing, and let `kedge run` exit with 0. On other nodes, the job could not resume.

**Cause.** One function undid the loss of a checkpoint, whatever the evidence, and it marked every bundle as being in the store. A
node's record or a node's good copy was enough to call it.

**Fix.** Evidence from a node only makes the checkpoint readable. The leader then lists its directory, has the missing bundles
written again, and writes the manifest last. The bundle for which it was lost stays marked as bad until the store's own file is
good. See [the design](../durable-now.md).

**Tests.** `TestADrainEndsOnlyOnceWhatWasPurgedIsWrittenAgain`, `TestACheckpointThatANodeBringsBackIsWrittenAgain`, and both
scripts.

**Cost.** A new field in the store log, and a few listings.
