# A backup that was put back at another path hid the nodes' later work

Script: `test/privileged/store/backup-elsewhere-hides-nodes-work.sh`.

**Found by** a model, as a tester.

**Class.** It is a LOSS. The trigger is an ordinary fault: the store's file system is lost, so the backup has to go on another.

**Promise.** docs/operate.md says that restores fail if the nodes have later work than the store knows of, and that `kedge recover` pins that work. The changelog says that agents refuse to start if the store has moved while they have checkpoints that it lacks. A copy is a job of its own, but here the original is gone.

**How it shows.** The backup has step 10. A later allocation has saved a pin of step 20, and step 30. After `kedge recover` at the new path, the job resumes on the same nodes from step 10, and its status is OK. At the old path, the operator is asked to choose.

**Cause.** `awaits` in internal/store/setup/orphans.go counts only records of epochs that the log lists. A backup lists none of the later allocations.

**Release 0.5.0.** It has the bug too.

**Suggested fix.** If the identity is the same and the old place is gone, also count records of epochs that the log has never heard of.

**Fix.** Records of unknown epochs count too, if the log was last used at their place, or if they lie in the range that `kedge recover` has doubted. To count all of them would have let the remains of a deleted copy bar the original job.

**Test.** The script, which failed before the fix.

**Cost.** None.
