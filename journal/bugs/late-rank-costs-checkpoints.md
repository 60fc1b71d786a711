# A late rank was taken for a shortage of room

**Found by** a model that checked the fixes to the leader.

**How it showed.** The store was away, and four checkpoints that the rule named waited on nodes with plenty of disk. An idle spare had
a small one. One of a node's two ranks was 15 s late for a call with `KEDGE_REQUIRED`, and the leader deleted all four.

**Cause.** A required call waits for room and is not skipped, so the leader infers a shortage from a call that stands still. It did so
if any live node had a full disk, whether or not the call needed that node, and it gave up one more thing every few seconds.

**Fix.** A call counts as short of room only if one of its parts is not safe yet, and that part's own node is full, or its partners with
room are in too few domains. Having the nodes report that they wait for room would be exact. They wait in several places, though, and
one that was overlooked would bring back `required-never-gets-room.md`.

**Tests.** The script.

**Cost.** None. A late rank on a node whose own disk is full still counts as a shortage, until that node has room for a checkpoint.
