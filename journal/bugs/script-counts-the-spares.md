# A script's `srun -n $SLURM_NTASKS` failed with no reason given

Script: `script-counts-the-spares.sh`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it showed.** With `--spares`, each launch failed with "Too few NodeNames in Slurm Hostfile".

**Cause.** Slurm's variables count the spares, whose tasks are not run.

**Fix.** The srun is refused, and told to leave out `-n`. No right count can be had for it. A script may have divided its work by the same number, so fewer ranks could leave some undone. To change the variables would break a script that subtracts its spares.

**Test.** The script.

**Cost.** None.
