# reshard-tiles-memory

Script: `test/privileged/stalls/reshard-tiles-memory.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A restore on another layout, of 29,000 blocks a rank with halos, makes each agent take about 800 MiB beside its buffers, where 470 are allowed. That grows with the blocks.

**Cause,** by the finder's reading. The plan keeps a parsed block for each neighbour of each target (internal/format/atlas/halo.go:58), and then every source box and move (atlas/plan.go:107), for all of the node's ranks at once. No cap counts them.

**Fix.** None has been tried yet, and the script is expected to fail.
