# `kedge rollback --pin-newer` with no agents lets a checkpoint be deleted if it was ever unpinned

Script: `test/privileged/copies/pin-newer-skips-once-unpinned.sh`.

A model found it. The class is LOSS, and the trigger is plain use, with a store that lags.
Kedge promises that `--pin-newer` pins the checkpoints that the rollback leaves behind, and that pins survive (promise 8).
Steps 20 and 30 are only on the nodes, and 30 was once pinned and unpinned. After the rollback, the same nodes pin and drain step 20, but delete step 30, the newest work. `kedge drain --wait` gives 0.
The cause is that `leftToPin` in internal/control/catalog/rollback.go heeds any unpin of that ID, even one from before the rollback.

**Fix.** The store log notes which unpins the rollback has overruled, and a later unpin takes that back. To forget the old unpin was weighed, but its notice would then bring back the pin of a checkpoint that is long deleted.

**Cost.** `Ledger` gains a field.
