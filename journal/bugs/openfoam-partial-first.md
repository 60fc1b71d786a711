# OpenFOAM was resumed from a directory with only the pressure

Script: openfoam-partial-first. A model that checked the fixes to watched sets found it.

**How it showed.** The function object `writeObjects` wrote `p` often. After a crash before the first whole set, icoFoam found no `U`.

**Cause.** A file of the input was required only once the program had written it, so `p` alone looked whole.

**Fix.** A pattern that ends in `{time}`, in a directory with `system/controlDict`, marks an OpenFOAM case. There a directory without `uniform/time`
is never a set. That alone failed, since `writeObjects` writes that file too. So until the first save, a directory is also passed over if it has none
of a hand-made input's fields, or only some of them and nothing else.

**Test.** The script.

**Cost.** A solver whose sets look like that has no checkpoint in its first hour. A `writeObjects` that mixes input fields with others still passes
before the first whole set, as does any in a job that starts from a solver's own directory.
