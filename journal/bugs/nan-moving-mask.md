# A moving mask hid a blow-up until every clean checkpoint was gone

Script: nan-moving-mask. A model that tested the known limits found it.

**How it showed.** An array's mask moved between 200 and 210 cells. NaNs began to spread at step 30, the guard pinned step 35, and the newest clean checkpoint left was of step 4.

**Cause.** For a mask that moves, the guard waits until the count passes its worst by a quarter. It then pinned the parent, as if the gain had just begun.

**Fix.** Each moving mask has a calm point, and retention keeps the newest durable checkpoint up to it. A warning names that checkpoint as the one to go back to,
and it stays while the warning stands. The parent is still pinned, because it is the better one after a sudden blow-up. See [calm-points.md](../calm-points.md).

**Tests.** `TestAMovingMaskHasACalmPointFromBeforeTheBlowUp`, `TestACheckpointFromBeforeAMovingMaskRoseIsKept`, and the script, which fails on 0.3.0.

**Cost.** The store keeps up to three more checkpoints while masks move, and one for each warning about such a mask. `Floats` and `BlowUp` gain fields.

**What remains.** Counts cannot show a few NaNs that do not spread, inside a mask that moves by more.
