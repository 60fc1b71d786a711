# A failed node is taken for a cancel

Script: `test/privileged/slurm/node-failure-taken-for-cancel.sh`, which is expected to fail. A model found it.

**How it shows.** A chain's first job lacks `--no-kill`, at a site with `JobRequeue=0`. One node fails, and Slurm ends the job as NODE_FAIL. `kedge run` ends the chain, and cancels its queued successors.

**Cause.** A job that is COMPLETING for any reason but its time limit counts as ended by a person, though Slurm gives `Reason=NodeDown`.

**Fix.** None has been tried yet. This one is proposed. Take an end for a cancel only on Slurm's word for one. Otherwise leave it to the successor, which sees the final state.
