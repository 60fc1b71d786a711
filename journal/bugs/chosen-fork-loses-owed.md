# After the operator chooses the nodes' side of a fork, the rule's waiting checkpoints of that side are deleted

Script: `test/privileged/copies/chosen-fork-loses-owed.sh`.

**Found by** a model, as a tester.

The class is LOSS, and the trigger is unusual: the store is put back from a backup while the rule's checkpoints wait on the nodes, and nobody runs `kedge recover`. The manual says to run it, and with it they are pinned and survive.

Promise 8 says that Kedge keeps what the rule names, and promise 4 lets the operator choose between the store's history and the nodes'.

Steps 10 to 40 are saved on nodes with ample room, and the backup has step 2 and the same rule. The operator gives the rollback to step 40 that `kedge status` offers. Steps 10 to 30 are whole and the job descends from them, but they are never drained, and are deleted once the job has gone on. `kedge drain --wait` succeeds.

The cause is that `adopt` marks a foreign record `PassedOver` with no gap. `Catalog.Abandoned` takes a checkpoint back only if `Ledger.Rejoined` finds it in a void gap, so these stay abandoned, and `owedBy` leaves them out.

Release 0.5.0 has it too.

**Fix.** The gap of a rollback to a foreign checkpoint lists that one's foreign ancestors, and `Rejoined` takes them back. So they return in the same log entry as the rollback, and leave again if it is undone. A void gap over their IDs was weighed, but the store's own side may have IDs in that range.

**Not covered.** An ancestor whose record comes only after the rollback stays abandoned.
