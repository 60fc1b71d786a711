# relist-misses-gap

Script: `test/privileged/store/relist-misses-gap.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** After `recover` on an old log, checkpoints that a rollback had left pass for the job's own, in the list and the reader. Nothing was deleted for it.

**Cause,** by the finder's reading. control/epoch/salvage.go:261 adds the gap, and marks only the entry in hand.

**Fix.** None has been tried yet, and the script is expected to fail.
