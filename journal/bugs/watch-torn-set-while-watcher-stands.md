# A torn set was saved while the watcher stood still

Script: `test/privileged/watch/watch-torn-set-while-watcher-stands.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (two faults).

**How it showed.** A rank dies with two sets open while the watcher stands still. The job ends with 0 and the sum 15 in place of 121.

**Cause,** by the finder's reading. internal/launch/watched/overlaps.go:32: a new directory is joined only when the watcher hears of it.

**Fix.** If a directory is over 0.3 s old when the watcher joins it, and the next set has begun too, its set waits for one more. Every new directory is joined a little late, so doubting all would hold up each set of a fast program. Sets that come faster than that are not covered.

**Since then,** every set without `--done` or a check of its contents [waits for two later ones](../committing-a-set-late.md), and nothing follows the order of opens and closes. The script has the same trigger.
