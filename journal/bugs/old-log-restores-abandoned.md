# old-log-restores-abandoned

Script: `test/privileged/store/old-log-restores-abandoned.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `recover` sees nothing amiss, and the job resumes from what a durable rollback had abandoned.

**Cause,** by the finder's reading. control/epoch/salvage.go:189.

**Fix.** None has been tried yet, and the script is expected to fail.
