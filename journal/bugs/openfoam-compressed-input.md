# OpenFOAM compressed input

Script: review/openfoam-compressed-input. A model that tested the second round of fixes to watched sets found it.

**How it showed.** An OpenFOAM case with compressed input fields and plain output has no checkpoint in its first hour.

The bug is open.
