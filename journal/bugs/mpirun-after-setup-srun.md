# An mpirun after a set-up srun gives ranks the files of others

Script: `mpirun-after-setup-srun`. A model that tested the fixes to Slurm found it. 0.3.0 has it too.

**How it showed.** A watched script ran `srun mkdir`, and then its model under `mpirun`. A node died during the srun of a resumed run. Ranks went on from other ranks' restart files, and the job ended with 0.

**Cause.** [An mpirun that follows a plain srun](script-turns-to-mpirun.md) was taken for other work than the model, and was let through while the hosts were out of order.
So was any srun with its own `--nodelist`, although `srun -m block -w $KEDGE_HOSTFILE` sorts them too, and gave the same wrong answer.

**Fix.** The guess is gone. While the hosts are out of order, every mpirun is refused, and so is an srun that would sort hosts which have changed places.
The launch then fails with that reason, even if the script hides the status, and the next launch has its hosts in order.

**Options that were rejected.**

| Option | Why not |
|---|---|
| Let an mpirun through once the launch has written a set | It may be the model's second part, or read each rank's files from its node. |
| Renumber Open MPI's daemons, so that it follows the list | Open MPI 4 and 5 order their nodes by `SLURM_NODEID`, but the newest source of PRRTE does not, and would sort them with no error. |

**Tests.** The script, and `TestAnSrunMayNotSortItsOwnHostsOutOfTheirSlots`. `TestAnMpirunIsNotTrustedToFollowTheList` demanded the exception, and now demands the refusal.

**Cost.** A watched script with outputs on its nodes, and an mpirun after its model's srun, is relaunched after a spare with its ranks moved. If their outputs differ, it then gives up and loses no checkpoint.

**Not covered.** An mpirun that is told to start its daemons through ssh is not seen.
