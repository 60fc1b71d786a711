# Good copies of a checkpoint that was lost elsewhere were deleted

Script: `lost-elsewhere-copies-deleted`. A model that tested the core found it.

**How it showed.** An allocation on other nodes found a file of an older durable checkpoint missing, and listed it as lost. The next allocation had the first nodes again, and deleted their good copies after one restore.

**Cause.** Nodes kept a lost checkpoint's copies only if it was pinned or the newest. And only a restore or a command searched for a lost one.

**Fix.** They keep the copies of every lost checkpoint that the store still keeps, until the room is needed. A leader that sees a copy of the missing bundle checks it, once, and then writes the file again.

**Test.** The script, which failed before the fix. It was made stricter: the finder's version ran `kedge verify` at the end, and this one wants the repair unasked.

**Cost.** Such copies take room on the nodes for longer. They are among the first to go when it runs short.
