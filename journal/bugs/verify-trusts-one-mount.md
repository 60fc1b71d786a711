# One node without the store failed every verify and clean

**Found by** a model that checked the fixes to the leader.

**How it showed.** One of four nodes lost its mount of the store. Drains went round it, but `kedge verify` spent 30 s on each file
that it gave to that node, and then reported three whole checkpoints as unreadable. `kedge clean` waited for the same node.

**Cause.** Each file in the store was read by one node, chosen by the file's position, and that node's failure was the answer.

**Fix.** A file that a node could not read is given to another, once, and that node gets no more files in that command. A report of
damage is still believed at once. The search for a lost checkpoint's file shares this code.

**Tests.** `TestAFileThatOneNodeCannotReadIsCheckedByAnother`. The case that first showed it now passes on real agents too, but takes
a minute, because the node tries for 30 s in each command.

**Cost.** If no node can read the store, these commands take twice as long to fail.
