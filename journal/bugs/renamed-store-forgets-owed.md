# After a store was renamed, the rule's waiting checkpoints were forgotten

Script: `test/privileged/copies/renamed-store-forgets-owed.sh`.

**Found by** a model, as a tester.

The class is LOSS, and the trigger is unusual: an allocation ends with its newest checkpoint durable and older ones of a rule in steps still waiting, and the user then renames the directory that has the store.

Promise 8 says that Kedge keeps what the rule names. The changelog says that agents refuse to start if the store has moved while they have checkpoints that it lacks.

Steps 10 to 40 are saved and owed to the store, and step 41 is durable. After the rename the agents start, list none of the four, and `kedge drain --wait` succeeds. The files stay in the nodes' old directories, where nothing looks for them.

The cause is `awaits` in `store/setup/orphans.go`. It counts only pins and records above the floor, and the rule's waiting checkpoints lie below it.

Release 0.5.0 has it too.

A suggested fix is to count every record that the log does not list, and of which the node has a bundle that is not marked durable, unless it is at or below `log.Outdated`.

**Fix.** A second tester found [moved-store-drops-rule](moved-store-drops-rule.md) at the same time, and its fix covers this case.

**Test.** The script, which failed before the fix.

**Cost.** None.
