# `kedge unpin` said that a checkpoint on the nodes was deleted

Script: `unpin-says-deleted`. A model that tested the fixes to the leader saw it, and one that fixed the store repeated it.

**How it showed.** With no agents running, the operator unpinned a checkpoint that only the nodes had. The command said that it was deleted, and the next run resumed from it.

**Cause.** A checkpoint that was not in the store after the command was taken for deleted by it.

**Fix.** The command looks first whether the store has the pin. If not, it says only that it is unpinned.

**Test.** The script.

**Cost.** None.
