# One node more than the spares cost the allocation

Scripts: `fewer-nodes.sh` and `fewer-nodes-in-slurm.sh`. A model that studied losses of many racks under 0.6.0 found it.

**How it showed.** A job whose checkpoints fitted any number of ranks stood still for `--node-wait`, and went back to the queue.

**Cause.** The layout was fixed at the first launch.

**Fix.** [`--sizes`](../fewer-nodes.md).
