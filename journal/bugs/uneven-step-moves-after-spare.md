# A spare moved a rank of an uneven step away from its files

Script: `uneven-step-moves-after-spare.sh`. A model that tested [an earlier fix](script-srun-misses-nodes.md) found it. It came with that fix, and was never released.

**How it showed.** `srun -n 6 -m block:block` had 2, 2, 1 and 1 ranks on its nodes, and after a spare 2, 1, 2 and 1. The job ended with 70.

**Cause.** After a spare the distribution is left out, and Kedge then spread the ranks in its own way.

**Fix.** Such an srun is [no longer spread](upgrade-moves-rank-from-files.md). One that still is gives the first nodes one more, as Slurm does.

**Test.** The script.

**Cost.** None.
