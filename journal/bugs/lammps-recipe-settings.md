# The LAMMPS recipe invited settings that a resumed run lost

A model that checked the fixes to watched sets confirmed it.

**How it showed.** With `neigh_modify` in `setup.lmp`, a run that resumed from step 3000 ended with other positions than an unbroken one.

**Cause.** A resumed run skips `setup.lmp`, and LAMMPS does not keep that setting in a restart file.

**Fix.** `examples/watch/in.melt` says which commands belong after the restart, and where. With `neigh_modify` there, the two runs' last frames were the same.
No test covers it, since Kedge does not read the user's input.
