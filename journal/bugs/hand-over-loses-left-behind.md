# A hand-over lost what a rollback had left

Script: `test/privileged/copies/hand-over-loses-left-behind.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After a rollback, `kedge list` shows what it left as saved and kept. A `--take-over` with no fault releases the old nodes, those checkpoints become lost, and the rollback cannot be undone.

**Cause.** The hand-over had its own list of what was at stake, without the checkpoints that were passed over.

**Fix.** What is at stake is now what retention keeps on the nodes, and the store log names all of that for the next epoch. See [one-gate.md](../one-gate.md).

**Cost.** The old nodes stay until those are copied too.
