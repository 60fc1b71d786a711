# kedge_layout_changed missed a dropped block

Script: layout-changed-dropped-block. A model that tested the client libraries found it.

**How it showed.** A rank saved two blocks of an array and resumed with one. The call gave 0. No data was at risk, since checkpoints are refused until the other block is restored or unprotected.

**Cause.** The answer was whether any rank had to be given other blocks than its shard has, and a subset needs only the shard.

**Fix.** At the end of a restore, each rank lists hashes of the arrays of which it has a block, and of those of which it lacks a block that it saved. The leader joins the lists.
The layout has changed if an array is in both. A program that restores whole arrays in several steps still gets 0.
Three flags in place of the lists were tried first, and missed a rank that drops its only block of sea ice and keeps its ocean.
Treating a subset as a reshard was rejected. It would relax the check for unrestored regions, and fail if any other rank had a plain region.

**Test.** `TestAllRanksLearnThatOneHasDroppedABlock`, and the script.

**Cost.** A new field in a round's report, of 8 bytes for each array, and one in its verdict. A node's list covers 4,096 arrays, as many as can be resharded.
