# A backup of a running job started that job over

Script: `test/privileged/store/live-backup-starts-over.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a backup under a running job, then its use).

**How it showed.** The backup has the `job` mark and only log entry 1. `verify` and `recover` give 0, and a job past step 9000 starts over from 0.

**Cause,** by the finder's reading. control/epoch/salvage.go:34 believes the mark only if no entry is left. `ledger.Match`, the agents and `verify` never compare it with the log.

**Fix.** `ledger.Match` fails if the store has the `job` mark and its log has no save, so agents wait for `kedge recover`. The mark is now written after the entry, so that no crash leaves that state. That command then logs that the job has saved, and `kedge verify` fails for a job that has saved and has nothing.

**Test.** The script, which fails on 0.5.0.

**Cost.** A store of 0.5.0 that crashed between its first mark and that entry needs `kedge recover` once.

**Elsewhere.** See [One view of a store](../one-view-of-a-store.md).
