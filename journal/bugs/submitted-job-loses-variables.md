# A submitted job lost variables and functions

Script: `submitted-job-loses-variables.sh`. A model that tested the fixes to `kedge run` found it. It came with [the stand-in for sbatch](submitted-job-inherits-hosts.md), and was never released.

**How it showed.** A job that a script submitted got other values in `list` and `bin`, and had no `module` function.

**Cause.** The stand-in used those two names for itself. It ran under dash, which drops exported functions, and so did the one for srun.

**Fix.** The stand-ins [use no shell](stand-in-drops-shellopts.md).

**Test.** The script.

**Cost.** None.
