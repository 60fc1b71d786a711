# A script's srun with few tasks is not placed as Slurm would

Script: `script-srun-few-tasks.sh`. A model that tested the fixes for a script's sruns found it.

**How it shows.** In a job of three nodes and six tasks, `srun -n 2 -c 2` does not start, and `srun -n 1 -r 1` runs on the first node and not the second. Without Kedge both work.

**Cause.** Such an srun takes the first lines of the job's list of hosts.

**Tried.** Spreading every srun that has its own number of tasks was undone. It [changed the number of ranks](script-srun-changes-count.md), [moved ranks from their files](upgrade-moves-rank-from-files.md), and made `--relative` fail.
An srun with `-N` is spread over the nodes.

**Closed.** Kedge leaves a plain srun alone, and places only what [`kedge launch`](../kedge-launch.md) starts.
