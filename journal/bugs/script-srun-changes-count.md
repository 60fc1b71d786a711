# A script's srun started more ranks than its job had

Script: `script-srun-changes-count.sh`. A model that tested [an earlier fix](script-srun-misses-nodes.md) found it. It came with that fix, and was never released.

**How it showed.** In a job of 5 tasks, `srun --ntasks-per-node=2` started 6.

**Cause.** Kedge let that option outweigh the job's number of tasks. Slurm does not.

**Fix.** It counts only with `-n`, or in a job that has no number of tasks. An srun with `--relative` is also left as it was, since that rules out a list of nodes.

**Test.** The script.

**Cost.** None.
