# A backup at another path ignored the nodes' later work

Script: `test/privileged/store/backup-elsewhere-forgets-saved.sh`.

**Found by** a model, as a tester.

The class is LOSS, and the trigger is unusual: the store is lost, and a backup from an earlier allocation is restored to another path.

Promise 4 says that restores fail if the store is older than the nodes. The changelog says that agents refuse to start if the store has moved while they have checkpoints that it lacks. One could argue that a copy is a job of its own, but `isGone` takes a copy whose original has gone for a move.

The backup has step 10, and the nodes have step 30. After `kedge recover` at the new path, the agents start with no remark, and the job resumes from step 10. At the old path, the restore fails and asks the operator to choose.

The cause is `awaits` in `store/setup/orphans.go`. It counts only records of an epoch that the log lists, and a backup's log lacks the later ones.

Release 0.5.0 has it too.

A suggested fix is to count a record of an unlisted epoch too, when the identity is the same and the original is gone.

**Fix.** A second tester found [backup-elsewhere-hides-nodes-work](backup-elsewhere-hides-nodes-work.md) at the same time, and its fix covers this case.

**Test.** The script, which failed before the fix.

**Cost.** None.
