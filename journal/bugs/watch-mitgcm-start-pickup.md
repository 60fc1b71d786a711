# A tile of MITgcm's input was saved as a step

Script: `test/privileged/watch/watch-mitgcm-start-pickup.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault, with the shipped recipe.

**How it showed.** The recipe's `pickup.start.003.001.data` matches `pickup*.{step}.*`, so one tile of the input is saved as "step 3". After an early crash every launch is told `nIter0=3`, and the job never starts again. The model is a stand-in with MITgcm's names; the rank script and pattern are the recipe's.

**Cause,** by the finder's reading. `*` may take dots, so `{step}` slides to a tile's number (watched/pattern.go:38; examples/watch/mitgcm.sbatch). Links that a script makes count as sets.

**Fix.** The recipe spells its tiles out. For copies of the old recipe, a set that is only links to files older than the launch is never saved or pruned.
