# Blocks that were protected too late pushed out their saved cells

Script: reshard-late-block. A model that tested the client libraries found it.

**How it showed.** A restart on fewer ranks protected two of four tiles only after its restore. Nothing was refused or pinned, and the last checkpoint with their cells was deleted.

**Cause.** The leader pins the restored checkpoint if the next one leaves cells out. The late blocks covered those cells without having been given them.

**Fix.** A rank remembers the description with which a restore filled each region. If its first checkpoint after a change of layout has a block of a saved array that was not
filled so, it asks for a hold, which pins the restored checkpoint with a note that names the block.
A refusal was rejected: the rank cannot tell this mistake from a tile that was land and has just flooded, or from one that another rank restored and passed on.

**Test.** The script, which fails on 0.3.0.

**Cost.** A program that moves blocks before its first checkpoint on a new layout gets one pin that it does not need. The mistaken program still runs on with its fresh tiles.
