# A chain that saved nothing never ended

Script: `test/privileged/slurm/barren-chain-never-ends.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** Allocations that saved nothing each submitted a successor, for ever, and `--notify` heard nothing.

**Cause.** An allocation calls for its heir before it knows whether it will save, and nothing counted across allocations.

**Fix.** The chain's state counts allocations in a row with no later step. One that would be the second calls no heir. If it then saves nothing, it ends the chain, and `gave-up` is sent. If it does save, it is requeued as usual, and has only lost the overlap.
