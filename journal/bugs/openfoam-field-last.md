# OpenFOAM field last

Script: review/openfoam-field-last. A model that tested the second round of fixes to watched sets found it.

**How it showed.** An OpenFOAM job whose last time directory holds only a function object's field ends with 70 at every rerun.

The bug is open.
