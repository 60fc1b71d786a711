# Diskless agents that are short of memory drop a pin's copies without the gate, and the pin is lost

Script: `test/privileged/copies/diskless-squeeze-passes-gate.sh`.

A model found it, on the real programs. The class is LOSS. The trigger is unusual: a byte of a durable pin rots in the store, and the ranks on both holders near their memory limit. 0.5.0 had it too. It is rot-passes-look-for-room by a route that [the gate](../one-gate.md) misses.

The promises (2 and 7) are that Kedge reads a pin back before the nodes drop it, and that lack of room never costs a pin.

Both agents drop their good copies, and `kedge verify` then finds the pin lost. Without the growth, it is mended.

The cause is that `secureCalls` in internal/control/coordinator/collect marks every durable checkpoint's copies as `Cached`, with no proof. `ReturnMemory` in internal/node/holdings/lent.go drops those by itself. diskless.go and move.go beside it use the same leave.

**Tried.** The gate first read pins back on diskless nodes too, when the leader dropped them. `diskless/pin.sh` then had a call skipped for the memory that the pin still took. A squeeze leaves even less time, since the kernel would kill the ranks. What is left to try is to read such a pin back before it is called durable, which would not find rot that comes later.
