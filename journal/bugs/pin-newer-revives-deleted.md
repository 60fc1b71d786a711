# `--pin-newer` brought back checkpoints that had been deleted

Script: `pin-newer-revives-deleted`. A model found it.

**How it showed.** Some checkpoints were deleted while the nodes that had copies of them were away. A later rollback with `--pin-newer` went to a step before them. When those nodes returned, the checkpoints came back pinned, even one that the user had unpinned, and each was drained again.

**Cause.** Such a rollback pins whatever turns up later within its gap, since nodes that were away may have work that it could not know of. Nothing told that from what had been deleted.

**Fix.** The gap remembers how far the store log said that checkpoints had been deleted, as of the rollback. Nothing up to there is pinned for it, unless the store has it. The log's present figure would not do, since that goes on rising past work that is still away.

**Test.** The script.

**Cost.** One more field in such a gap. A checkpoint that was deleted while an older one was still being drained can still come back, as can one in the gap of an earlier release.
