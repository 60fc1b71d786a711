# shifted-load-never-fits

Script: `test/privileged/stalls/shifted-load-never-fits.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (with `--memory` or `--disk`).

**How it showed.** A node's state stays the same size, but moves between its ranks. A save by value, even a required one, fails with the fatal `KEDGE_ENOROOM`: the cap "can never hold" a state that the node never had. `--disk` gives the same.

**Cause,** by the finder's reading. The limits add the caller's new size to the other ranks' old ones (internal/node/runs/limits.go:20, runs/rank.go:271).

**Fix.** None has been tried yet, and the script is expected to fail.
