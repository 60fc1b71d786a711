# After a rollback is undone, the rule's waiting checkpoints are deleted for room during an outage of the store

Script: `test/privileged/copies/undone-rollback-drops-owed.sh`.

**Found by** a model, as a tester.

The class is LOSS, and the trigger is unusual: a rollback that is undone while the rule's checkpoints wait for a slow store, and then an outage of the store.

Promise 7 says that lack of room never costs a checkpoint that the rule names. It lets those go that were passed over, but the job descends from these again, and `kedge list` shows them as "owed to the store".

Steps 20 and 30 wait on the nodes. The operator rolls back to step 10, and then forward to step 40. While the store is away, the nodes drop steps 20 and 30 to save later calls. After `kedge drain --wait` has succeeded, the store has every tenth step but those two. Without the rollbacks, calls are skipped and both survive.

The cause is `expendable` in `collect/room.go`. It tests `k.PassedOver`, which stays set when the job returns to a line, whereas `owedBy` and `Drainable` use `Abandoned`.

Release 0.5.0 was not tried.

**Fix.** A checkpoint that the rule is owed does not count as passed over when room is made. If its holders are gone, it goes as any other remnant does.
