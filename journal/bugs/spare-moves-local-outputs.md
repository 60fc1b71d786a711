# After a spare, a script's ranks left their outputs behind

Script: `spare-moves-local-outputs.sh`. A model that reviewed the launcher's fixes found it. It came with [the ordering of a script's nodes](coupled-script-swaps-files.md), and was never released.

**How it showed.** A watched script's ranks appended to logs on their nodes' own disks. After one node's death the job ended with status 70, where 0.3.0 had finished.

**Cause.** The spare went to the end, and the ranks of every later node moved by one. Restart files move with their ranks, but outputs do not, so each found another rank's log.

**Fix.** Each srun of a script notes whether it takes the hosts as they are listed (`order.go`). If all have, and some output is on the nodes' own storage, a spare
takes the dead node's place and nobody else moves. An srun that would then sort the hosts is refused, and the next launch is in order again.
Moving the stranger's log aside would have kept the job going, but would have left most ranks' logs in pieces.

**Tests.** The script, and `TestRanksStayWithLocalOutputsOnlyWhileEverySrunFollowsTheList`.

**Cost.** None.

**Not covered.** Kedge cannot see how a script uses mpirun, or its hosts outside Slurm. There the ranks still move, since swapped restart files would be worse.
Such a job must keep its outputs on shared storage.
