# A node got more ranks than it had CPUs

Script: `uneven-nodes.sh`. A model that tested Kedge's assumptions about Slurm found it.

**How it showed.** In an allocation of 4 CPUs on one node and 1 on another, the second node ran two ranks.

**Cause.** Ranks were always spread evenly.

**Fix.** If the command is srun or mpirun with one program, ranks that a node has no CPUs for move to nodes that have. Watched jobs and scripts keep
the even spread, on purpose: their files go back to the nodes by slot, so counts that changed with each allocation would part ranks from their files.

**Tests.** The script, and `TestRanksAreFittedToUnevenNodes`.

**Cost.** None. A spare still takes all of a slot's ranks, whatever its size.
