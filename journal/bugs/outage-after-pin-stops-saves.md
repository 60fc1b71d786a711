# If the store goes away just after a pin is durable, saves stop until it is back

Script: `test/privileged/copies/outage-after-pin-stops-saves.sh`.

A model found it, on the real programs. The class is PROMISE. The trigger is an ordinary fault: the store is away while a durable pin is still on the nodes. 0.5.0 did not have it; [the gate](../one-gate.md) brought it.

The promise is that with two domains, saves go on while the store is down. The nodes have the default `--keep`, and nine states of disk where memory.md asks for eight.

The user sees three more saves. Every later call is then skipped or fails with "the agent found no room", for as long as the outage lasts. Diskless agents with `--keep 1` and the 5.25 states that the manual asks for stop after two saves. 0.5.0 saves every call in both cases. NaN pins and those of `kedge recover` go through the same code.

The cause is in internal/control/coordinator/collect/gate.go. A pin is read back only once its copies cease to be wanted, and `precious` and `maySpare` keep them while the store fails. The four checkpoints of room are then taken by the pin, the stuck drain and the last two, so no new one fits. Reading a pin back as soon as it is durable, or giving up the stuck drain, which nothing else keeps, would leave room.

**Fix.** When a node has no room while a checkpoint waits for its proof, the leader gives up the drain of one that nothing else keeps. To read the pin back as soon as it is durable would not do: a purge may come between that and the outage.

**Cost.** Two such checkpoints at once still need room beyond eight states.
