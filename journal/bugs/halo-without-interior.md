# A resharded restore left out the halo of a block that had no interior

A model that tested the fixes suspected it from reading the code. A test on two real agents then showed it.

**How it showed.** A rank had a block with no cells of its own and a halo of one cell, which was all that the checkpoint held of the wall beyond the array's edge.
After a restore on three ranks, the wall kept its initial value, and the restore said nothing, since it does not count halo cells. With both ranks on one node the wall came back.

**Cause.** The atlas lists each bundle's interiors, and left out the empty ones. So no restore was routed to a bundle for such a block.

**Fix.** A block that is all halo gets a box with an extent of 0, which covers and overlaps nothing. The router takes it as one cell thick.

**Tests.** `TestTheHaloOfABlockWithNoInteriorIsRestored` in `test/reshard`, and `TestBlocksWithNoInteriorGiveTheirHalos` for 400 random layouts. Both failed before the fix.

**Cost.** An atlas may have boxes with an extent of 0, which earlier releases never find. The atlases that those releases wrote lack them, so such a job must save once on its old layout first.
