# full-store-taken-over

Script: `test/privileged/copies/full-store-taken-over.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The store is full, and a second allocation that cannot reach the first starts without `--take-over`. Once there is room it wins the store, and the first one's agents exit, after a save that came while the store was full.

**Cause,** by the finder's reading. control/epoch/epoch.go:117 takes a still lease and an unreachable leader for a death.

**Fix.** None has been tried yet, and the script is expected to fail.
