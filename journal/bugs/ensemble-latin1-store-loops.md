# A member with a Latin-1 store filled its ensemble's directory

Script: `test/privileged/launch/ensemble-latin1-store-loops.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A member whose store's path is not UTF-8 prints nothing, launches nothing, and writes about 15,000 files in 20 s in the ensemble's directory.

**Cause,** by the finder's reading. JSON garbles the name, so the member never finds its entry: internal/launch/ensemble/log.go:50.

**Fix.** Such a store is refused before the member writes anything.

**Cost.** None.
