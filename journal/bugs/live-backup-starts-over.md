# live-backup-starts-over

Script: `test/privileged/store/live-backup-starts-over.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a backup under a running job, then its use).

**How it showed.** The backup has the `job` mark and only log entry 1. `verify` and `recover` give 0, and a job past step 9000 starts over from 0.

**Cause,** by the finder's reading. control/epoch/salvage.go:34 believes the mark only if no entry is left. `ledger.Match`, the agents and `verify` never compare it with the log.

**Fix.** None has been tried yet, and the script is expected to fail.
