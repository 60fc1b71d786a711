# `kedge clean` left the copies of a lost checkpoint

Script: `clean-leaves-lost-copies`. A model that tested the fixes to the leader found it. It came with [keeping such copies to mend the store](lost-elsewhere-copies-deleted.md).

**How it showed.** `kedge clean` said that the nodes had dropped their copies, but those of an older checkpoint that was listed as lost stayed.

**Cause.** Retention kept them whether or not they had been released.

**Fix.** A release takes them too. `kedge clean` first lets the search for that checkpoint end, so that it is mended if these nodes have what it lacks.

That went too far. Another model showed, with `clean-dooms-absent-copies`, that nodes which returned after the command then deleted the last good copy of the missing bundle.
The bundles that the store lacks now stay whatever has been released, unless the job needs their room.

**Tests.** The scripts.

**Cost.** `kedge clean` leaves a node's copy of a bundle that the store lacks, even a damaged one.
