# OpenFOAM was resumed without its flux, and gave another result

Script: openfoam-fields-without-flux. A model that tested the second round of fixes to watched sets found it.

**How it showed.** `writeObjects` wrote `U` and `p` more often than the solver wrote its sets. After a crash icoFoam started from such a directory,
made up `phi`, and exited with 0.

**Cause.** Only the input's files could be required, and a hand-made input has no flux.

**Fix.** In an OpenFOAM case, `phi` and `uniform/cumulativeContErr` are required once the program has written them. Until the first save, a directory is
passed over if it has `U` with neither `phi` nor `rho`, or nothing beyond a hand-made input's fields. Requiring all of the fullest directory was
considered and rejected: a function object that rarely coincides with the solver would make most whole sets look short.

**Test.** The script and `TestOnlyTheSolversDirectoriesAreSaved`.

**Cost.** A solver whose sets look like that [may wait for its first checkpoint](openfoam-late-first-set.md). A function object's directory is still saved
if it comes before the solver's first, and has `phi` or `rho` too. A script that changes to a solver which writes less is stopped once, until `kedge unpin`.
