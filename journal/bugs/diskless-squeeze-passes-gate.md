# Diskless agents that are short of memory drop a pin's copies without the gate, and the pin is lost

Script: `test/privileged/copies/diskless-squeeze-passes-gate.sh`.

A model found it, on the real programs. The class is LOSS. The trigger is unusual: a byte of a durable pin rots in the store, and the ranks on both holders near their memory limit. 0.5.0 had it too. It is rot-passes-look-for-room by a route that [the gate](../one-gate.md) misses.

The promises (2 and 7) are that Kedge reads a pin back before the nodes drop it, and that lack of room never costs a pin.

Both agents drop their good copies, and `kedge verify` then finds the pin lost. Without the growth, it is mended.

The cause is that `secureCalls` in internal/control/coordinator/collect marks every durable checkpoint's copies as `Cached`, with no proof. `ReturnMemory` in internal/node/holdings/lent.go drops those by itself. diskless.go and move.go beside it use the same leave.

**Tried.** The gate first read pins back on diskless nodes with both copies kept. `diskless/pin.sh` then had a call skipped for that memory. To read a pin back before it is called durable was weighed, but would not find rot that comes later.

**Fix.** The last copy in memory of a pin, or of a checkpoint that the rule names, no longer gives way to the ranks unasked. The leader lists it as *unproven*. A node that needs its memory drops the other copies, and reports this one as in the way. The leader then sends it through [the gate](../one-gate.md).

**Cost.** That one copy's memory comes back only after the read-back, or after an outage. Ranks that grow into it meanwhile can be killed, as they can before the pin is durable.

**Not covered.** A copy that has no room outside the ranks' buffers still goes as soon as the drain has checked and written it. The first version made that wait too, and `diskless/through-the-store.sh` lost the call after its pin. A node with a sick disk only borrows the job's memory, and gives it back unasked when the ranks grow.
