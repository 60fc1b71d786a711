# OpenFOAM's field-only directories displaced its restart sets

Script: openfoam-function-object. A model that used Kedge as a newcomer would found it.

**How it showed.** A function object wrote its field ten times as often as the solver. Those time directories were saved, no kept checkpoint had the
velocity, and the job could not resume.

**Cause.** The third small set in a row set the new norm, and before the first whole set there was no norm.

**Fix.** The set that the job first started from is known to restart. Each of its files that the program has written since is required. Sets without
one are passed over for twice the longest gap seen between whole sets, and two more. The first fix left a crash before the first whole set
unrecoverable, which a run of icoFoam showed. So a directory with none of the starting files is passed over too, for a new job's first hour.

**Test.** The script and `TestOnlyWholeSetsOfGeneratedProgramsAreTrusted`. icoFoam with `vorticity` every 7 steps, killed before and after its first
whole set, ended with the unbroken run's fields.

**Cost.** A program whose restart directories share no file name with its input has no checkpoint in its first hour. If the starting set has a file
that the program writes only now and then, only sets with that file are saved.
A function object that only sometimes writes together with the solver costs up to four pins.

The guess about the first hour was [later](input-has-other-names.md) confined to OpenFOAM.
