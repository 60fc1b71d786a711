# backup-before-recover

Script: `test/privileged/store/backup-before-recover.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a queued job starts).

**How it showed.** Agents delete every file of a backup that was put back over a reset, though the `job` mark shows it.

**Cause,** by the finder's reading. format/ledger/sweep.go:45.

**Fix.** None has been tried yet, and the script is expected to fail.
