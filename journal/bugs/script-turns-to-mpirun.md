# A script's mpirun gave ranks the restart files of others

Script: `script-turns-to-mpirun.sh`. A model that tested the launcher saw it by reading, and the script repeats it. It was never released.

**How it showed.** A watched script finished on a spare, and was rewritten to use mpirun for the next `kedge run` of the allocation. Ranks went on from other ranks' files, and the job ended with 0.

**Cause.** The second run [took over that the ranks may stay out of order](next-run-moves-ranks.md), and mpirun sorted the hosts. A script with an `srun mkdir` before its mpirun would have misled one run in the same way.

**Fix.** In Slurm, mpirun starts its daemons through srun, so Kedge does see it. It now counts as a launcher that sorts. While the hosts are out of order it is refused, [even after a plain srun](mpirun-after-setup-srun.md), and the next launch has them in order. A hash of the script was rejected: it misses a script's subscripts, and takes any edit for a new launcher.

**Test.** The script, and `TestAnMpirunIsNotTrustedToFollowTheList`.

**Cost.** A script that runs mpirun before its model's srun has its ranks moved after a spare. With outputs on its nodes, it then gives up and loses nothing.
