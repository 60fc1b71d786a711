# A limit on a sick node's memory stopped saving for good

Scripts: `lone-sick-rack-never-saves`, `undrained-copy-blocks-sick-node` and `late-rank-loses-pin`. A model that checked the fixes
to the node's data path found them. No release had them.

**How it showed.** With racks of three nodes and one, the lone node's disk hung, and no checkpoint was saved again, though the store was idle. On two nodes
the same followed one pin. A pin was also missed if the sick node's rank made the call 4 s late.

**Cause.** The first fix for [agent-memory-slow-disk](agent-memory-slow-disk.md) refused copies beyond 3.25 times the node's state, and trusted a drain to make room.
But one checkpoint can need more than that, and one that is kept only as the second newest is never drained. And the node knew that a partner's
copy was of a pin only once its own rank had called.

**Fix.** The limit is gone, and no copy is refused. The node skips its own ranks' call instead, and only while it waits for something that is sure to end: an earlier
call that is open, or the drain of the newest saved checkpoint.

**Tests.** The scripts, and `TestASickNodeHoldsOneCheckpointAtATime`.
On a busy machine the pin was now and then skipped for want of a ready buffer, as the manual allows. The script then pins the next step in the same way.

**Cost.** The node's memory has no exact bound.

**A test that failed now and then.** On a busy machine `late-rank-loses-pin` could have its call skipped for its pause, which the manual allows. The ranks now pin the next step in that case. The code before the fix still fails it at the first pin.
