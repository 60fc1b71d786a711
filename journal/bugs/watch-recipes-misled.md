# The recipes for `--watch` misled

A model found these while it [ran the recipes under kills](../watching-real-models.md). The scripts `gromacs-survives-kills`, `lammps-survives-kills`, `openfoam-survives-kills` and `coupled-survives-kills` now submit them, and `watched-pause` times one.

- MITgcm's `lab_sea` sets `useSingleCpuIO`, so only one rank had pickups, and the job ended with 70 after a minute. The recipe now says to leave that off.
- Its starting pickup, which each rank links into its directory, passed for a first set of another layout, and the job ended with 70. The recipe now gives it a name with no step.
- A node's memory outlives a job, so a new job could have taken an old one's last set for its input. That was reasoned, and not seen. The recipes now clear their directory first.
- The examples in `kedge run --help` and `kedge rehearse --help` had an `--output` with no mark, which is refused.
