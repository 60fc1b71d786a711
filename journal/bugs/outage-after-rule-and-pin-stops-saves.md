# An outage stops saves if the last two checkpoints are a rule's and a pin

Script: `test/privileged/copies/outage-after-rule-and-pin-stops-saves.sh`.

A model found it, on the real programs. The class is PROMISE. The trigger is an outage of the store while the last two saved are both durable, and each is pinned or named by the rule. 0.5.0 did not have it.

The promise is that saves go on while the store is down, on 8 states of disk. The nodes have nine. Two calls are saved, and then calls fail for room.

The cause is in internal/control/coordinator/collect/gate.go. Both are `stuck`, and takeDrainsRoom pays for only one. Promise 7 prefers the skip, so this may be a trade to document. Proving a precious checkpoint as soon as it is durable would narrow it.

**Fix.** When room is short, a checkpoint that only waits for its proof keeps [one copy](../one-gate.md#one-copy-is-enough-to-wait-with) of each bundle. The drain's room then holds two of them.

**Cost.** Three at once still need more than eight states, and calls are then skipped.
