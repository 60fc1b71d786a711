# A restore of many tiles on another layout took too much memory

Script: `test/privileged/stalls/reshard-tiles-memory.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A restore on another layout, of 29,000 blocks a rank with halos, makes each agent take about 800 MiB beside its buffers, where 470 are allowed. That grows with the blocks.

**Cause.** The plan keeps a parsed block for each neighbour of each target (internal/format/atlas/halo.go:58), and then every source box and move (atlas/plan.go:107), for all of the node's ranks at once. No cap counts them.

**Fix.** A node plans and fills 16,384 blocks at a time. Between plans it keeps each block as its text, a digest of its need, and what was filled. The script's peak fell from 762 MiB to 313, in one run of each on a loaded machine.
To shrink the plan's boxes was not built, since the plan would still grow with the blocks. The wish to the leader is still charted in one piece, as a save's blocks are.

**Test.** The script, which failed before the fix.

**Cost.** A node with more blocks than that reads its sources' indexes again for each plan, and also any chunk that two plans share. The script did not take longer: 16 s before and 9 s after, under different loads. A million blocks on one node would take 64 plans, which was not timed.
