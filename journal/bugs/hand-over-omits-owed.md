# A hand-over after an undone rollback lost the rule's checkpoints

Script: `test/privileged/copies/hand-over-omits-owed.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A rollback is undone while the rule's checkpoints wait for a slow store. A `--take-over` with no fault then loses six of the seven, and `drain --wait` gives 0.

**Cause.** They stay marked as passed over although the job descends from them again, and the hand-over went by that mark.

**Fix.** What is at stake is now what retention keeps on the nodes, and the store log names all of that for the next epoch. See [one-gate.md](../one-gate.md).

**Cost.** The old nodes stay until those are copied too.
