# Old sets repacked

Script: review/old-sets-repacked. A model that tested the second round of fixes to watched sets found it.

**How it showed.** A job script that packs its older sets anew under the same names, after the model has finished, ends with 70 at every rerun.

The bug is open.
