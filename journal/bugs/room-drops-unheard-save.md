# room-drops-unheard-save

Script: `test/privileged/copies/room-drops-unheard-save.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** An allocation with no keeper skips one call for room, and saves nothing. When all nodes are back, eight saved checkpoints are passed over.

**Cause,** by the finder's reading. control/coordinator/collect/room.go:254.

**Fix.** None has been tried yet, and the script is expected to fail.
