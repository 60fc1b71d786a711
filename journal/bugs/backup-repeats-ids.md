# backup-repeats-ids

Script: `test/privileged/store/backup-repeats-ids.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** After 3000000001, the next ID is 2000000001, which a durable checkpoint had.

**Cause,** by the finder's reading. control/epoch/claim.go:103.

**Fix.** None has been tried yet, and the script is expected to fail.
