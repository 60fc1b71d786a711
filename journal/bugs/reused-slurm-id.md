# A job with the ID of the store's last one waited for that one's nodes

Script: `test/privileged/launch/reused-slurm-id.sh`.

**Found by** a model that followed a lead, on the real programs.

**How it showed.** After a controller had lost its count, job 1 ran again on other nodes. It waited `--node-wait`, and stopped with 75.

**Cause.** An allocation is named by its job's ID and restarts, and agents wait for most nodes of their own allocation.

**Fix.** If the store's last allocation has this name, has none of this job's nodes, and does not serve, the agents get another name. A time in every name was weighed, but agents that are started by hand, and the jobs of a chain, derive the name by themselves.

**Cost.** One more read of the store's log at the start.

**Not tried.** Such a job with `--chain`, whose successor knows it by the plain name.
