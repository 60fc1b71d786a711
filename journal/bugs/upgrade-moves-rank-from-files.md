# After an upgrade, a rank was started away from its files

Script: `upgrade-moves-rank-from-files.sh`. A model that tested [an earlier fix](script-srun-misses-nodes.md) found it. It came with that fix, and was never released.

**How it showed.** A watched script ran `srun -n 4` on three nodes of two tasks, with its files on their disks, and began under 0.3.0. After the upgrade one rank ran on another node, began again, and the sum was wrong.

**Cause.** The fix spread every srun that had fewer ranks than the job.

**Fix.** That is undone, except for an srun with `--ntasks-per-node` or with one task for each node.

**Test.** The script.

**Cost.** Any other such srun fills the first nodes, where Slurm would spread it.

**Not covered.** A watched program with files on the nodes, whose own srun is of those two kinds in a job with more tasks. 0.3.0 crowded its ranks against that request, and they move once, at the upgrade.
