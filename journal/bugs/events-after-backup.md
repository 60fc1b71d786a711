# events-after-backup

Script: `test/privileged/store/events-after-backup.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** `events --after` prints nothing of a new allocation, and no gap.

**Cause,** by the finder's reading. ops/console/events.go:33.

**Fix.** None has been tried yet, and the script is expected to fail.
