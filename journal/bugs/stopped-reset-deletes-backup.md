# A backup was deleted after a reset that had been cut short

Script: `stopped-reset-deletes-backup`. A model that tested the second round of fixes to the store found it.

**How it showed.** The agents were ended while a mistaken reset was deleting. The operator copied a backup over the store and ran `kedge recover`, which listed nothing. The next agents deleted the files again.

**Cause.** Every directory still had its tombstone, so `recover` [could not tell](recover-undoes-reset.md) files that were put back from files that had yet to go.

**Fix.** The first fix listed them as pinned and passed over, which saved the files. The job still started from the beginning, and we wondered whether the script asked too much. It does not: the manual says that the job goes on from the backup.

The evidence is now made beforehand. A job's store has an empty file, `job`, which is deleted before a reset is logged. Beside a logged reset, it can only have come with a backup, so `recover` undoes the reset.
Deleting all manifests first, and logging that, would only have narrowed the window.

**Tests.** The script, and `TestSalvageUndoesAResetWhoseFilesRemainOnlyIfABackupHasComeBack`.

**Cost.** One new file, and a look for it with each log entry. A backup that an earlier release made lacks it, so after a reset that was cut short it is pinned, and takes a `kedge rollback`. A `recover` during a reset's deletion pins what is left.
