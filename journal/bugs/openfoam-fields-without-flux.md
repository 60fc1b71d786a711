# OpenFOAM fields without flux

Script: review/openfoam-fields-without-flux. A model that tested the second round of fixes to watched sets found it.

**How it showed.** With writeObjects (U p), OpenFOAM is resumed from a directory without phi, and the job exits with 0 and another result than an unbroken run's.

The bug is open.
