# After the operator chooses the nodes' side of a fork, the rule's waiting checkpoints of that side are deleted

Script: `test/privileged/copies/chosen-fork-loses-owed.sh`.

**Found by** a model, as a tester.

The class is LOSS, and the trigger is unusual: the store is put back from a backup while the rule's checkpoints wait on the nodes, and nobody runs `kedge recover`. The manual says to run it, and with it they are pinned and survive.

Promise 8 says that Kedge keeps what the rule names, and promise 4 lets the operator choose between the store's history and the nodes'.

Steps 10 to 40 are saved on nodes with ample room, and the backup has step 2 and the same rule. The operator gives the rollback to step 40 that `kedge status` offers. Steps 10 to 30 are whole and the job descends from them, but they are never drained, and are deleted once the job has gone on. `kedge drain --wait` succeeds.

The cause is that `adopt` marks a foreign record `PassedOver` with no gap. `Catalog.Abandoned` takes a checkpoint back only if `Ledger.Rejoined` finds it in a void gap, so these stay abandoned, and `owedBy` leaves them out.

Release 0.5.0 has it too.

A suggested fix is to have a rollback to a foreign checkpoint take its foreign ancestors back as well, for example by logging a gap over them that the rollback's own gap makes void.

**Fix.** None has been tried yet, and the script is expected to fail.
