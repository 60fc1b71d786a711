# A second `kedge run` with another argument moved ranks away from their outputs

Script: `test/privileged/slurm/other-command-moves-ranks.sh`.

**Found by** a model that followed a lead, on the real programs.

**How it showed.** A watched script finished on a spare. The next segment, in the same allocation, sorted the nodes, found other ranks' logs, and gave 70.

**Cause.** [That the ranks must stay](next-run-moves-ranks.md) was passed on only to the same command.

**Fix.** It is passed on to a job with the same outputs. A step that would sort the hosts is [refused at its launch](script-turns-to-mpirun.md) anyway.

**Cost.** By reasoning, one relaunch for a second script that does sort them.
