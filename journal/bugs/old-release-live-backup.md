# old-release-live-backup

Script: `test/upgrade/backup/old-release-live-backup.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (0.3.0; CHANGELOG.md has a way round).

**How it showed.** The job resumes from a mistaken run, and the backup's checkpoints are deleted.

**Cause,** by the finder's reading. control/catalog/foreign.go:100.

**Fix.** None has been tried yet, and the script is expected to fail.
