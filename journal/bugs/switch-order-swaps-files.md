# Ranks resumed from each other's files

Script: `test/privileged/slurm/switch-order-swaps-files.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** On Slurm 26.05, a watched job with restart files on its nodes ran `srun -m block:block`, lost a node, and ended with 0 after two ranks had swapped states.

**Cause.** Kedge took `SLURM_JOB_NODELIST` for the order in which Slurm deals blocks of ranks. That release deals by the switches of `topology.conf` (`_task_layout_topo`), and lists by name.

**Fix.** Where the order can matter, `kedge run` starts an empty step with a task on each node, and takes the order from that. Having the tasks print their IDs was the first idea, but a dead node would then have no place, and may fail the whole step. A verbose `srun` prints the layout before it contacts any node, in the sources of 22.05, 26.05 and 26.11 alike, so Kedge reads that and does not wait for the step. It costs one step at the start.

**Not done.** The script imitates 26.05 on 22.05, and the fix has not met the real release. No rank checks where it has landed, so if `srun` shows no layout, Kedge says so and goes by the list.
