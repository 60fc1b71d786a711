# Nodes dropped what `--pin-newer` was to keep

Script: `test/privileged/copies/late-holder-drops-pin-to-be.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (28 nodes, some late).

**How it showed.** What `rollback --pin-newer` was to keep is gone, and `drain --wait` gives 0.

**Cause.** A rollback with no agents pins whatever turns up later. But once the job had saved again, copies with no record were strays.

**Fix.** After a rollback that was to pin an earlier epoch's work, copies of unknown runs stay. They go with `kedge clean`, or when a save finds no room and nothing else is left to give up, with an event. To keep them even then was weighed: a crash's leftovers look just the same, and could stop all saving for good. They are [now kept even then](diskless-room-drops-unheard-save.md), since most leftovers [can be told apart](pin-newer-keeps-garbage.md).

**Cost.** Such leftovers take room on the nodes until then.
