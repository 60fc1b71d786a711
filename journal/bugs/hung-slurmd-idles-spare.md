# A hung slurmd was taken for an outage of the controller

Script: `hung-slurmd-idles-spare.sh`. A model that ran 0.6.0 under Slurm found it.

**How it showed.** No step could start on one node. The job waited out `--node-wait` with its spare idle, and gave up its allocation.

**Cause.** The probe's failure was one text for the whole step, though `srun` names the node in it.

**Fix.** The nodes that it names are [evicted](../bad-nodes.md), if they are few, and the next probe is the experiment.
