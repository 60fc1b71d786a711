# After an hour, OpenFOAM's field directories were taken for sets

It has no script, since it takes an hour. The model that fixed [openfoam-fields-without-flux](openfoam-fields-without-flux.md) listed it as left open.

**How it would show.** `writeObjects` writes `U` and `p`, and the solver's first time directory comes over an hour after the launch. A crash in between
resumes from a directory with no flux, and icoFoam silently makes one up.

**Cause.** Directories that look like a function object's were passed over for only an hour, in case they were an unusual solver's.

**Fix.** Two facts replace the clock where they can. A directory with `functionObjectProperties` is the solver's, since OpenCFD's releases write that file at the solver's
times only (seen with version 1912). And the hour ends the wait only if no file under `system` names `writeObjects`, or includes a file from another directory.

**Test.** `TestFieldsAreNoSetHoweverLateTheSolversFirstComes`.

**Cost.** A solver of another line of releases, whose own directories look like a function object's, has no checkpoint while its case uses `writeObjects`. The log says why.
