# With no agents, a rollback that timed out left its pins and no rollback

Script: `test/privileged/store/timed-out-rollback-leaves-pins.sh`.

**Found by** a model, as a tester.

**Class.** It is a PROMISE. The trigger is an ordinary fault: the store stalls during the command. This is the lead killed-rollback-leaves-pins.

**Promise.** docs/operate.md says that a rollback which has timed out takes effect only as a whole. The changelog says that it no longer half happens.

**How it shows.** `kedge rollback --step 10 --pin-newer` exits with 6. `kedge list` then shows step 20 as "pinned (left by a rollback to step 10)", and shows no pending rollback. An operator may take that for a success, but the job resumes from step 20.

**Cause.** With no leader, `Catalog.rollback` in internal/control/catalog/rollback.go logs the pins at once, and `Visitor.Do` writes the manifest after that. Only a leader puts the pins into the record.

**Release 0.5.0.** It has the bug too.

**Suggested fix.** Put the pins in the record's `Holds` here too, or in the log entry that follows the manifest.

**Fix.** The pins are always in the rollback's record, so the case for a command with no leader is gone. Such a command pins what saved records hold, both before it decides and after a rollback, by the leader's own function.

**Test.** The script, which failed before the fix.

**Cost.** None.
