# A script's mpirun does not go on on a spare

Script: `script-mpirun-misses-spare.sh`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it shows.** A Slurm script has `mpirun -n 4 ./model`. A node dies, and each later launch tries it again. The job ends with 70 beside an idle spare.

**Cause.** Kedge places a script's sruns. mpirun goes by the whole allocation.

**Why 0.4.0 left it.** The script passed with `-machinefile $KEDGE_HOSTFILE`, which the manual gave. None of these was built:

| Way | Why not |
|---|---|
| After a loss, list only the working nodes in `SLURM_NODELIST` | An mpirun with no `-n`, or with its own mapping, has used the spares until then. It would go on with fewer ranks, or beside other ranks' files, where it now fails. |
| A stand-in for mpirun | The same, and a script's `module load` puts the real one before it. |
| Refuse it at the first launch | Such a job finishes if it loses no node, and 0.3.0 ran it. |

**Closed** by [`kedge launch`](../kedge-launch.md), which the script now uses. spares-refuse-plain-srun checks the refusal of a script that does not.
