# An export still lacks VeloC's common version if a name with its own counter ended the round

Script: `test/privileged/veloc/veloc-export-misses-round-after-log.sh`.

A model found it. The class is PROMISE, and the trigger is plain use. Release 0.5.0 had it too, and 91f92e0d misses this case.

The manual says that Kedge "keeps, and exports, the last version that all names have".

A job saves ocean 10, ice 10, log 1 and ocean 20. It restarts from its own store at step 10. Its export and the import succeed with no warning, and in the new store it cannot restart.

The catalog keeps the newest checkpoint that has the shared version, which is the log's, of step 1. `ExportEarlier` in internal/ops/archive/rounds.go looks only for a checkpoint whose step is 10, and passes over `ErrNotFound` in silence.

**Fix.** The export goes through the store's earlier checkpoints by their names' versions, and takes the last one in which each two names agree. They are named by their IDs, so an import commits them in their order.
