# After a spare, the srun that collected the logs was refused

Script: `last-srun-refused.sh`. A model that tested the second round of fixes to `kedge run` found it. It came with [keeping ranks beside their outputs](spare-moves-local-outputs.md), and was never released.

**How it showed.** The model finished on a spare, and the script's last srun, which had `--distribution`, was refused. The next launch moved the ranks away from their logs, and the job was given up.

**Cause.** Any srun that might ignore the list of hosts was refused while the list was out of order, and made all later launches sort their nodes.

**Fix.** While the list is out of order, an srun runs without its `--distribution`, as in 0.3.0, and says so. It therefore counts as one that follows the list.
An srun with its own `--nodelist` then runs unchanged, unless Slurm would [sort hosts that have changed places](mpirun-after-setup-srun.md).

**Tests.** The script, and `TestADistributionYieldsToAListThatIsOutOfOrder`. `TestRanksStayWithLocalOutputsOnlyWhileEverySrunFollowsTheList` demanded both refusals, and now demands that they are gone.

**Cost.** After a spare, such a job loses its distribution within nodes.

**Not covered.** An srun of several programs is still refused. Slurm needs its nodes sorted, and in 0.3.0 its ranks [read each other's files](coupled-script-swaps-files.md).
