# A node's loss stopped all saves in a store outage

This file covers `outage-stalls-new-allocation.sh` and `outage-forgets-unheard-nodes.sh`, which have one cause.

**Found by** a model that checked the fixes to the leader. The first is a regression from the fix in `passed-over-returns.md`.
The second is what that fix had left of its bug.

**How it showed.** All nodes of a new allocation had joined, the store went away before the first save, and a node died. The job
had passed nothing over, but no save was reported, where 0.3.0 went on saving. The opposite also happened. Two nodes with a newer
checkpoint never joined, and the save was rightly withheld, but only for twice `--restore-wait`. It was then reported, and a later
allocation on those two nodes restored the checkpoint that the job had left.

**Cause.** The leader asked whether any node was absent now, in place of whether any had never been heard in this epoch. A node
that died after it had handed in its records counted. One that never came stopped counting when the roster forgot it.

**Fix.** The catalog notes, once, that every node which may have an earlier epoch's record has been heard, so a new leader knows it
too. Only without that does the first save wait for the store, and the roster forgets nobody while it waits.

**Tests.** The two scripts.

**Cost.** If nodes were never heard, saves now wait for the whole outage, as the manual already said.
