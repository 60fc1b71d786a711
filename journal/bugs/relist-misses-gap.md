# After `kedge recover`, abandoned checkpoints passed for the job's own

Script: `test/privileged/store/relist-misses-gap.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** After `recover` on an old log, checkpoints that a rollback had left pass for the job's own, in the list and the reader. Nothing was deleted for it.

**Cause,** by the finder's reading. control/epoch/salvage.go:261 adds the gap, and marks only the entry in hand.

**Fix.** Each checkpoint is held against the gaps once all manifests have been listed.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** A rollback whose manifest has been deleted with its source leaves no gap to find. The command still says to repeat such a rollback.
