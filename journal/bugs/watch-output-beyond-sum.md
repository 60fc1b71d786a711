# watch-output-beyond-sum

Script: `test/privileged/watch/watch-output-beyond-sum.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A damaged byte beyond an output's first GiB passes the restore.

**Cause,** by the finder's reading. internal/launch/watched/sums.go:11.

**Fix.** None has been tried yet, and the script is expected to fail.
