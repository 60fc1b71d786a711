# `kedge recover` took the remains of a reset for the newest checkpoint

Script: `test/privileged/store/reset-leftover-taken-for-newest.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A trial is reset, and its files outlast the agents. An earlier campaign's backup is copied in. After `recover`, the job resumes from the trial.

**Cause,** by the finder's reading. control/coordinator/commands/commands.go:271 answers before the sweep, and control/epoch/salvage.go:98 undoes the reset up to the newest manifest.

**Fix.** The log keeps the reset before the last (`earlier_reset_at`). If all that was put back is from before that one, what still has a tombstone is listed as passed over.

**Test.** The script, which fails on 0.5.0.

**Cost.** One number in each log entry.

**Elsewhere.** Undoing a reset only for directories with no tombstone was considered. By reading, it would break `stopped-reset-deletes-backup`, whose newest directory has one. A reset by 0.5.0 lacks the number.
