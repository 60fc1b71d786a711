# A skipped call gave up a newer checkpoint

Script: `test/privileged/copies/room-drops-unheard-save.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** An allocation with no keeper skips one call for room, and saves nothing. When all nodes are back, eight saved checkpoints are passed over.

**Cause.** At the first shortage, the leader passed over whatever the copies in doubt might be of, though nothing had replaced them.

**Fix.** The next call goes from its buffers to the store, and the copies go with that save. At first they went before it if any further call found no room. But such a save needs no disk, so that now holds only for diskless nodes. `TestUnknownCopiesOnDisksNeverGoForRoom` shows it.

**Cost.** That first save takes as long as a drain.

`save-goes-past-unknown-copies.sh` checks that the first save then goes through the store, and that nothing is given up before it.
