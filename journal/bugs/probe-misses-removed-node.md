# A job waited for a node that Slurm had removed

Script: `probe-misses-removed-node.sh`. A model that tested the fixes to `kedge run` found it. It came with [the probe](controller-outage-gives-up.md), and was never released.

**How it showed.** A slurmd hung, a rank crashed, and Slurm then gave the node up. The job stopped after `--node-wait` with its spare idle.

**Cause.** `kedge run` asked which nodes were removed only when a launch failed.

**Fix.** It also asks when a probe fails.

**Test.** The script.

**Cost.** One `squeue` for each probe that fails.
