# An allocation that saved nothing deleted the newest checkpoint

**Found by** a model that tested the control plane (`overlap-deletes-saved-copies` and `restore-does-not-wait`).

**How it showed.** A small allocation came between two large ones, on nodes that kept no commit record. It deleted its copies of
the newest checkpoint. In the second script it deleted nothing, but the next allocation did not wait for its own late nodes, and
restored an older step.

**Cause.** The small allocation forgot the other nodes at once. After that no member was absent, and that was taken to mean that
everything was known.

**Fix.** The store log says when nodes were forgotten unheard, until the next save. Meanwhile unknown copies and half-drained
directories stay, and announced nodes are awaited. See [the design](../silence-and-room.md).

**Tests.** `TestCopiesOfWhichOnlyAnEarlierAllocationKnowsStayUntilTheJobSaves`,
`TestARestoreWaitsForAnnouncedNodesThatTheRosterHasForgotten`, and both scripts.

**Cost.** A new field in the store log. An unfinished drain takes room in the store until the next commit, and a restore may wait
for a node that never starts, for the restore wait at most.
