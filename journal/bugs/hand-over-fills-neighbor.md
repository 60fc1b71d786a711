# hand-over-fills-neighbor

A model that checked the fixes to the node's data path found it. No release had it.

**How it showed.** Four nodes in two racks had plenty of memory, and just the `--disk` that the manual asks for. One disk hung. Two or three of the
next 20 checkpoints were skipped because its neighbor had no room. Release 0.3.0 saved them all.

**Cause.** The fix for [sick-disk-two-racks](sick-disk-two-racks.md) sent the sick node's copies to a neighbor, whatever room that had.
They took the room that the neighbor needed for its own.

**Fix.** The leader names a neighbor only if its cap covers its own share and the other node's bundles, by the formula of package `need`. The bytes in
use would be the wrong measure: they grow during the hand-over, which would then lose its taker halfway.

**Test.** `TestANeighborIsNamedOnlyIfItsDiskHasRoomToSpare`.

**Cost.** With two copies, a neighbor needs one and a half times the least `--disk`. With less, the sick node depends on its memory, as in release 0.3.0.
