# MPICH's mpirun cannot start a job on 8,192 nodes with long names

A model found it by reading.

**How it would show.** In Slurm, MPICH gives `srun` all of a launch's hosts in one argument, and Kedge gives its proxies the same list in one variable. Linux limits each to 128 KiB, so the launch failed with "argument list too long".

**Why it stays.** MPICH leaves the list out only if it uses the whole allocation, which has the spares and the dead nodes too. A wrapper for `srun` would get the same argument.

**Fix.** Kedge refuses such a launch, and says to start the ranks with `srun`. `TestMPICHIsRefusedOnlyForMoreNodesThanLinuxPassesOn` also runs a process with the longest list that passes.
