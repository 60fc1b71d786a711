# Epochs and the clock

**The problem.** `kedge recover` [raises the epoch by the clock](recover-doubts-history.md). But a whole backup opens without that command. On other nodes, the job then gave out the IDs of the lost work again, against promise 5.
Nothing but the clock differs between that run and the first one after the backup was taken.

| Option | Why not |
|---|---|
| The minutes since 2026 at every claim | Every ID would have 15 digits. |
| Tenths of a second, with fewer IDs in each epoch | Released libraries find a run's epoch by dividing by 10^9, and stamp outputs with it. |
| See by a file's inode or change time that the store is a copy | A snapshot that is rolled back keeps both, and a bucket has neither. |
| Skip one number for each ten minutes since the last claim | A few quick restarts would put a job ahead of the clock for good. |
| **Skip to one number for each ten minutes since the store's first claim** | Chosen. A job that has got ahead falls back into step. |

The log has that first epoch and its minute. A claim that has to jump, as that of `kedge recover` does, sets them anew. A store of an earlier release gets them at its next claim.
A clock that is ten years fast costs 526,000 of the 8 million epochs, and only once. `TestEpochsRiseAfterABackupThatNobodyRecovers` and `TestWrongClocksDoNotUseUpTheEpochs` show both.

To see whether gaps mislead the leader, a build skipped one number a second. It passed 76 of 79 scripts about backups. The other three need an ID to come twice.

Commands that give out no ID [use up no number](bugs/second-recover-repeats-ids.md).

**What is left.** IDs still come again if the lost work's last epoch is ahead of the clock, as it is for ten minutes after a start of the agents: [backup-at-once-repeats-ids](bugs/backup-at-once-repeats-ids.md).
They fall if the backup is older than a `kedge recover`, or repeat if it is of an earlier release, unless that command is run.

**Cost.** Epochs no longer count the starts. After 76 days an ID has 14 digits.
