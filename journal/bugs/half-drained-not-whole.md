# A half-drained checkpoint was listed as lost, though it was whole

**Found by** a model that tested the control plane.

**How it showed.** Three of a pin's four bundles were in the store, and a node of the new allocation had the fourth. The restore
took an older checkpoint.

**Cause.** An inherited directory was searched only once its checkpoint was the drain in hand, and only a whole checkpoint could
become that.

**Fix.** Every inherited directory is searched as soon as its record is adopted. Until then the checkpoint is not called lost, and
restores and drains wait, within the restore wait.

**Tests.** `TestAHalfDrainedCheckpointIsWholeWithoutItsNodesCopies`, and the script.

**Cost.** None.
