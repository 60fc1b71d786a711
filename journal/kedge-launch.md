# Scripts say which commands Kedge places

Up to 0.4.0, `kedge run` put stand-ins for `srun` and `sbatch` on a script's `PATH`, and set `SLURM_HOSTFILE` for all of it. It had to guess which srun was the model.
That [misplaced other sruns](bugs/script-srun-few-tasks.md), [missed `mpirun`](bugs/script-mpirun-misses-spare.md), and caused four more bugs in the stand-ins and in the jobs that a script submits.

Now a script writes `kedge launch -- srun ./model`, and nothing else is touched. The stand-in for `sbatch`, the search for MPI's daemons among srun's arguments, and the judging of an srun's own hosts are gone.
A rehearsal still has a stand-in for `srun`, since it must confine every task.

`kedge launch -- srun` places ranks exactly as the stand-in did. The rule of a direct `srun` would be less code, but it spreads `-n 4` otherwise, and [an upgraded job's rank would lose its files](bugs/upgrade-moves-rank-from-files.md).

## Refusing an old script

With spares, an old script would run on the spares too, and fail only at the first lost node, perhaps days later.

| Way to tell | Verdict |
|---|---|
| Search the script's text | A guess, since scripts call scripts. |
| Ask Slurm for steps that Kedge did not start | It cannot tell a model from a `cp`, and misses short steps. |
| Have the supervisor look for ranks while no `kedge launch` runs | It races with the first save. |
| Give the script a `KEDGE_RUN` that agents refuse, and have `kedge launch` unset it | Chosen. The refusal comes at `kedge_open`, by the path that already reports a wrong number of ranks, and with no change to the library. |

A watched program calls no agent. Its first set is refused instead, if the script has never used `kedge launch`. That also holds with no spares if the files are on the nodes' disks,
since Slurm may put a rank on another node than the stand-in did, where it would find no file and begin again. Porting upgrade-moves-rank-from-files showed that the design had missed this.

At first [several old scripts escaped](bugs/old-scripts-not-refused.md), and [a plain srun outlived a crash](bugs/plain-srun-outlives-crash.md).
One that uses `kedge launch` for something else, but not for a watched model, [is refused once it writes on a spare](bugs/half-ported-script-loses-rank.md).
