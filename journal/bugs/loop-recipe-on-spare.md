# The manual's loop never ended once rank 0 was on a spare

Script: loop-recipe-on-spare. A model that checked the fix of [loop-recipe-loses-end](loop-recipe-loses-end.md) found it. That fix brought it.

**How it showed.** The first node's agent died, and a spare took its ranks. The model ran on past its last day, and each round was saved over the final state.

**Cause.** The recipe looked for the mark of the end on the script's own node. The script does not move with rank 0.

**Fix.** The recipe asks the ranks, through `srun`. It assigns the answer first, so that a failed `srun` ends the script and does not start another round.

**Test.** The script, which takes the loop from the manual. The stand-in for `srun` in loop-recipe-loses-end now sets `SLURM_PROCID`, as the real one does.

**Cost.** One more short step in each round.
