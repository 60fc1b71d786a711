# old-atlas-no-wall-halo

Script: `test/upgrade/restore/old-atlas-no-wall-halo.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A checkpoint of 0.3.0 is restored on another layout. A wall keeps its initial value, with no error.

**Cause.** Up to 0.3.0, a record's atlas left out the blocks that have no interior, and the leader routes by the atlas alone.

**Fix.** Such a record has no `epoch_nonce`. For one, a node whose halos reach beyond the array's edge, or into an array with land, is routed to every bundle, whose index has all its blocks.
To let the node ask again when cells stay unfilled would read less, but needs a second kind of wish.

**Cost,** by reasoning: in that one restore, such nodes read every bundle's index. Checkpoints of 0.4.0 and later are routed as before. The readers leave halos out, and so need no change.
