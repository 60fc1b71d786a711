# When the store hangs, calls are skipped for the room of checkpoints that are already durable

Script: `test/privileged/copies/hung-store-skips-saves.sh`.

A model found it, on the real programs. The class is PROMISE. The trigger is an ordinary fault: the store hangs. There are no pins. 0.5.0 did not have it; [the gate](../one-gate.md) brought it.

The promise is that saves go on while the store is down. The nodes have the default `--keep`, and nine states of disk where memory.md asks for eight.

With calls 3 s apart, 7 of 10 are skipped with "no room in disk". With calls 12 s apart, 2 of 14 are, one for each durable checkpoint on the nodes, and then all are saved. A store that gives errors at once costs none.

The cause is in internal/control/coordinator/collect/gate.go. `allows` restarts a departure's 10 s when a shortage asks for it, though its look has hung since long before. Meanwhile `soon` makes `makeRoom` forget the shortage.

**Fix.** A look that began before the shortage gets a heartbeat, and not 10 s more.

**A second cause.** The script later failed once on a busy machine, with one call skipped. Room was made only when a call had been turned away, and a plain call waits half a second at most. Now the leader gives up the same room up to 10 s before the next call is due, if the copies that stay leave no room for it. That touches only copies that wait for their proofs, and the drain that would yield to them.

**The same on diskless nodes.** `diskless/store-down.sh` lost a call in 3 of 32 runs. While the older checkpoint waited for its look, the newer lay in the buffers, and the next call took new ones up to the memory's limit. Now the leader says that room is coming for as long as it waits, so the call waits too. If the look fails or is late and memory is short, the copies go at once.
