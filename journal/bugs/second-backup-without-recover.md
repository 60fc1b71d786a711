# A second backup with no `kedge recover` hides the nodes' work

Script: `test/privileged/backup/second-backup-without-recover.sh`. A model found it as it tested [the fix for the form with a recover](second-backup-hides-nodes-work.md). Its trigger is unusual.

**How it showed.** The nodes had step 500, and the job resumed from the backup's step 20 with no question. Step 500 was pinned.

**Cause.** That fix goes by the mark that `kedge recover` leaves in the log. Without it, the backup's last save counts as a choice against the nodes' history.

**Open.** No fix has been tried for this form. The script is expected to fail.
