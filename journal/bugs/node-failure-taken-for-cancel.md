# A failed node is taken for a cancel

Script: `test/privileged/slurm/node-failure-taken-for-cancel.sh`. A model found it.

**How it showed.** A chain's first job lacks `--no-kill`, at a site with `JobRequeue=0`. One node fails, and Slurm ends the job as NODE_FAIL. `kedge run` ends the chain, and cancels its queued successors.

**Cause.** A job that is COMPLETING for any reason but its time limit counts as ended by a person, though Slurm gives `Reason=NodeDown`.

**Fix.** Slurm's word is read in one place, and `Reason=NodeDown` is no cancel. The run passes the turn on. If Slurm refuses the requeue and a successor waits, nobody is told that the job has given up. Slurm has no positive word for a cancel while the job is `COMPLETING`, so an end for which it names no reason still counts as one.
