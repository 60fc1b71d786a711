# A script's srun for each node missed some

Script: `script-srun-misses-nodes.sh`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it showed.** `srun -n $SLURM_NNODES --ntasks-per-node=1 cp input /local` ran twice on the first node, and not on the last. Its ranks read an old input, and the job ended with 0.

**Cause.** An srun with no `-N` was left to the list of hosts, which has a line for each of the job's ranks. It took the first lines.

**Fix.** An srun that asks for a task on each node, or [sets its own number](script-srun-changes-count.md) with `--ntasks-per-node`, is spread over the working nodes, as one with `-N` is.

**Test.** The script, and `TestAScriptsSrunForEachNodeIsSpread`.

**Cost.** The ranks of such a step are on other nodes than [under 0.3.0](upgrade-moves-rank-from-files.md).
