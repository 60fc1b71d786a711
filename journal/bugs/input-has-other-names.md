# A new job saved nothing for an hour

Script: input-has-other-names. A model that checked the fixes to watched sets found it.

**How it showed.** A job started from `set.0/initial` and wrote `set.STEP/state`. A crash sent it back to the start. Release 0.3.0 saved these sets.

**Cause.** The fix for OpenFOAM's field-only directories passed over any directory with none of the input's names, for any program.

**Fix.** That guess now applies only to an OpenFOAM case, as [openfoam-partial-first](openfoam-partial-first.md) describes.

**Test.** The script. `TestOnlyWholeSetsOfGeneratedProgramsAreTrusted` demanded the guess. It now demands the same of programs with a seal,
and of the others from their first whole set on.

**Cost.** Another program that mixes field-only directories with its sets, and crashes before its first whole set, needs `kedge reset`, as in 0.3.0.
