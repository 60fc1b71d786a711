# A backup of 0.3.0 was deleted behind the nodes' mistaken run

Script: `test/upgrade/backup/old-release-live-backup.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (0.3.0; CHANGELOG.md has a way round).

**How it showed.** The job resumes from a mistaken run, and the backup's checkpoints are deleted.

**Cause,** by the finder's reading. control/catalog/foreign.go:100.

**Fix.** With no agents running, `kedge recover` always pins every whole checkpoint that it lists. So the backup's checkpoints stay, and `kedge rollback` can take them.

**Test.** The script, which fails on 0.5.0.

**Cost.** The operator has to unpin what is not needed.

**Elsewhere.** The job still resumes unasked from the nodes' step 40. Records of 0.3.0 have no nonce, and with a higher step they look like work that followed the backup.
