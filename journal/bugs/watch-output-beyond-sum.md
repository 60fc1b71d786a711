# Damage beyond an output's first GiB passed a restore

Script: `test/privileged/watch/watch-output-beyond-sum.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A damaged byte beyond an output's first GiB passes the restore.

**Cause,** by the finder's reading. internal/launch/watched/sums.go:11.

**Fix.** All new bytes are summed before their set is saved, and a launch carries the restored sum on. A save now waits for that read, however long. The program does not.
