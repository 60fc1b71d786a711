# A finished GROMACS job ended with 70

Script: gromacs-last-set-shorter. A model that tested the fixes to watched sets saw it. 0.3.0 has it too.

**How it showed.** The last `state.cpt` had 16,812 bytes, and the others 17,268. Kedge pinned the checkpoint before it, and ended with 70 until `kedge unpin`.
Such files in the middle of a run were passed over.

**Cause.** GROMACS leaves its running sums of energies out at a step where it has just written them. By its size, that file is a stump.

**Fix.** A file that has its format's trailer may be [a little](gromacs-stump-has-trailer.md) shorter than the others. GROMACS writes `CPT_MAGIC2` last of all.

The first version trusted the closing text of LAMMPS too. A model that tested it showed with `lammps-stump-has-trailer` that LAMMPS looks for errors only after it has written that text,
so a file that lacked its atoms was saved. That part was undone. A LAMMPS job that loses atoms just before its last set still needs one `kedge unpin`.

| Not taken | Why |
|---|---|
| Learn the closing bytes from the job's own files | That was [built and undone](small-stumps-resumed.md), since a file's sections may end alike. |
| Trust any file that was renamed into place | A script renames a stump too, if it does not check its writes. |

**Tests.** The script, and `TestNoStumpOfAKnownFormatHasItsTrailer`. `TestAShorterLastSetIsAcceptedOnTheUsersWord` covers the way on for other formats.

**Cost.** Each inspection reads the last bytes of each file, and the tests need GROMACS. A script that joins several such files into one could leave some out unnoticed.
