# The nodes dropped the last copies of a purged pin

Script: `test/privileged/copies/purge-then-release.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A pin's file is purged while two nodes have it. Two saves later they drop it unlooked, and it is lost.

**Cause.** The leader looked at the store first only for an earlier epoch's checkpoints.

**Fix.** Copies of a kept checkpoint go only with a proof, whatever the reason for which they go. See [one-gate.md](../one-gate.md), which has the cost.
