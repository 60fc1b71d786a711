# A shard that no rank wanted failed every restore

Script: `test/privileged/stalls/old-shard-bars-new-layout.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (with `--memory`).

**How it showed.** A job is rebalanced on the same number of ranks, on agents that are sized for the new layout. Every restore fails with `KEDGE_ENOROOM`. With one rank more it succeeds.

**Cause,** by the finder's reading. The probe prefetches the shard that the rank saved (internal/node/runs/round.go:240), and the failure of that guess fails the whole round (runs/prefetch.go:75).

**Fix.** If the probe's prefetch has no room, the round fails only once the rank asks for that shard.

**Test.** The script, which fails on 0.5.0.

**Cost.** A rank that does want it hears of the lack at its restore, and the other ranks no sooner.

**Elsewhere.** A prefetch that could fit, and waits for room, is still reported to the leader before the rank has asked.
