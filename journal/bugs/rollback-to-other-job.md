# After a rollback to another job's checkpoint, that job was refused

A model that tested the fixes to the leader saw this once. One that tested the operator's tools found its second half, which `backup-of-other-name-deleted` shows.

**How it showed.** `kedge recover` had pinned what a reset left, and a job of another name then saved. A rollback to one of the pins succeeded, but its own job was refused, with the advice to reset.
And if the other job had saved first, `recover` left such a backup out, and the agents deleted it.

**Cause.** The store kept the name of the first job to save after a reset, whatever its newest checkpoint was.

**Fix.** The store's job is that of the last checkpoint to be saved, which only a rollback can change. `recover` lists what was reset under any name. A pin of the other job is still taken from the nodes.

**Tests.** `TestARollbackToAnotherJobsCheckpointLetsThatJobGoOn`, and `TestSalvageUndoesAResetWhoseFilesRemainOnlyIfABackupHasComeBack`.

**Cost.** None.
