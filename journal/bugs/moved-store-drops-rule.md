# Moving a store dropped the waiting checkpoints that its rule named

Script: `test/privileged/store/moved-store-drops-rule.sh`.

**Found by** a model, as a tester.

**Class.** It is a LOSS. The trigger is ordinary: an allocation is killed while a slow store is owed checkpoints, and the user then renames the directory of the run.

**Promise.** Promise 8 keeps the checkpoints that the rule names. The changelog says that agents refuse to start if the store has moved while they have checkpoints that it lacks.

**How it shows.** Under the rule `2,10steps:20`, steps 10 to 60 are saved, and step 60 is durable while the others wait. After the move the agents start, and `kedge drain --wait` gives 0. The store never gets steps 10 to 50. With no move, it gets them all.

**Cause.** `awaits` in internal/store/setup/orphans.go counts only pins and records above the floor. The newest checkpoint takes turns with those that are owed, so these are usually below the floor.

**Release 0.5.0.** It has the bug too.

**Suggested fix.** Also count a record that the log does not list, that was not passed over, and that a term in steps of the rule names.

**Fix.** Under a rule with a term in steps, any record of the job that the log does not list counts as awaited. The log has no steps, so asking just which ones the rule names would have taken a second copy of retention.

**Test.** The script, which failed before the fix.

**Cost.** That refused stores which had been drained, so [it was made exact](drained-store-cannot-move.md).
