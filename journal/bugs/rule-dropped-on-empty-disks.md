# The rule's checkpoints were deleted for room on empty disks

Script: `test/privileged/copies/rule-dropped-on-empty-disks.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With a rule in steps, a lagging store and a state that packs well, the rule's saved checkpoints are deleted because "the nodes have no room", while the disks are 1% full. The disks have 9 states, more than the manual's 8, and not one checkpoint may wait.

**Cause.** The leader reckoned the room from the unpacked size of a bundle, while disks are charged packed bytes.

**Fix.** The estimate is gone, with the limit of eight. See [one-gate.md](../one-gate.md).

**Cost.** Calls are skipped when the disks are really full.
