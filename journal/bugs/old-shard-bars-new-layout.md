# old-shard-bars-new-layout

Script: `test/privileged/stalls/old-shard-bars-new-layout.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (with `--memory`).

**How it showed.** A job is rebalanced on the same number of ranks, on agents that are sized for the new layout. Every restore fails with `KEDGE_ENOROOM`. With one rank more it succeeds.

**Cause,** by the finder's reading. The probe prefetches the shard that the rank saved (internal/node/runs/round.go:240), and the failure of that guess fails the whole round (runs/prefetch.go:75).

**Fix.** None has been tried yet, and the script is expected to fail.
