# A second backup with no `kedge recover` hid the nodes' work

Script: `test/privileged/backup/second-backup-without-recover.sh`. A model found it as it tested [the fix for the form with a recover](second-backup-hides-nodes-work.md). Its trigger is unusual.

**How it showed.** The nodes had step 500, and the job resumed from the backup's step 20 with no question. Step 500 was pinned.

**Cause.** Any save since the histories parted counted as a choice against the nodes' side, unless `kedge recover` had marked it as a backup's. But step 20 was saved before that side existed.

**Fix.** A save, rollback or reset is a choice against a foreign checkpoint only if it is also the later by the clock. Saves had a time already, and the log now has one for each epoch, which dates the other two.
The earlier conditions all stand, so a wrong clock can add a question, and never take one away. A rollback is dated after all that it chooses among, so an answer always holds.

| Other way | Why not |
|---|---|
| Compare only the IDs | An answer with no agents would be asked for again. And the abandoned history may have the higher IDs, as `test/e2e/backup/second-backup-has-higher-ids.sh` showed. |
| Use only the times of saves | A reset has none, and a rollback has its source's. |

**Cost.** Seven bytes for each epoch in the log. A rollback or reset by 0.5.0, or one in a log that was lost, has no time, so the operator may be asked once more.

**Tests.** Both scripts failed before the fix. `TestARollbackAnswersForAForeignCheckpointWhoseClockWasFast` fails if a rollback has only its own clock's time.
