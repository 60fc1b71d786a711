# Agents deleted a backup that was put back over a reset

Script: `test/privileged/store/backup-before-recover.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a queued job starts).

**How it showed.** Agents delete every file of a backup that was put back over a reset, though the `job` mark shows it.

**Cause,** by the finder's reading. format/ledger/sweep.go:45.

**Fix.** `ledger.Match` fails if the store has the `job` mark and its log has no save, so agents wait for `kedge recover`. The mark is now written after the entry, so that no crash leaves that state. Also, only the epoch of a reset deletes a manifest that has no tombstone. That covers a copy which has yet to bring the mark, and a job that has saved since the reset.

**Test.** The script, which fails on 0.5.0. So does `backup-over-next-job-is-kept`, for a job that has saved since its reset.

**Cost.** One more read for a claim on a job with no save.

**Elsewhere.** A command with no agents now logs that its tombstones are spent, so that they cannot condemn a backup either. See [One view of a store](../one-view-of-a-store.md).
