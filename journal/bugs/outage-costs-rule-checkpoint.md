# During an outage, a checkpoint that the rule names loses its last copies for room

Script: `test/privileged/copies/outage-costs-rule-checkpoint.sh`.

A model found it, on the real programs. The class is LOSS. The trigger is unusual: the store is away, and comes back without one file. 0.5.0 had it too. It is purge-then-outage-for-room with the rule in place of a pin.

Since [the gate](../one-gate.md), promise 2 says that Kedge looks for a kept checkpoint's files before its copies go. Promise 7 says that lack of room never costs "one that the rule names". journal/one-gate.md admits this exception, but the two promises do not.

After five saves in the outage, on nine states of disk, step 100 is lost for good.

The cause is that `precious` in internal/control/coordinator/collect/gate.go covers only pins and the newest checkpoint. Adding the rule's would stop saves, as in outage-after-pin-stops-saves, so either mend both together or word the promises truly.

**Fix.** The rule's checkpoints go only with their proof, as pins do.
