# The end of a round was deleted because it could not be read for a moment

Script: `unread-round-end-deleted`. A model found it.

**How it showed.** A VeloC job had died in the middle of a round. At the next start, the directory of the last whole round gave an error. Kedge deleted it, and the program could never restart.

**Cause.** Retention looked for the ends of rounds only among checkpoints that were not lost, and knows no names of an unread one.

**Fix.** An unread checkpoint counts as one whose names are unknown, as those of early releases do: it may be the end of any round, and may need any. A lost one that ends a round stays beside the one that stands in for it, and a lost one that is kept keeps its ends.

**Test.** The script, and `TestNothingIsDeletedBecauseACheckpointCannotBeRead`, which makes each kept checkpoint lost or unread in turn.

**Cost.** While a pin's manifest is unread, a VeloC job keeps every earlier checkpoint that has several names.
