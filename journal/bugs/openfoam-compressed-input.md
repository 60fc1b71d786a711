# An OpenFOAM case with compressed input saved nothing for an hour

Script: openfoam-compressed-input. A model that tested the second round of fixes to watched sets found it.

**How it showed.** The input was `0/U.gz` and `0/p.gz`, and the solver wrote `U` and `p`. A crash went back to the start. Release 0.3.0 saved these sets.

**Cause.** A compressed output was matched with a plain input, but not the reverse, so the sets seemed to have none of the input's fields.

**Fix.** An OpenFOAM input's names are noted without `.gz`. Other programs keep theirs: one that writes `state` and then compresses it
would otherwise have a temporary file required of every set.

**Test.** The script and `TestOnlyTheSolversDirectoriesAreSaved`.

**Cost.** None.
