# An OpenFOAM job that ended with a lone field could never finish

Script: openfoam-field-last. A model that tested the second round of fixes to watched sets found it.

**How it showed.** `writeObjects` wrote `p` at the end time, where the solver wrote nothing. The job and every rerun ended with 70.

**Cause.** A last directory was excused only if it had none of the required files, and `p` is one.

**Fix.** It is also excused if it has none of the files that [the solver carries](openfoam-fields-without-flux.md), and the job has
before written short directories between whole ones. The checkpoint keeps both facts, so a rerun judges alike.

**Test.** The script and `TestOnlyTheSolversDirectoriesAreSaved`.

**Cost.** If such a job's solver dies early in its last set, and its script hides that with status 0, the job ends with 0 at the set before.
