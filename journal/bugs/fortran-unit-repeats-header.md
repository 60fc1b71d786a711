# A Fortran unit of --output gets its header again at each launch

Script: `test/privileged/outputs/fortran-unit-repeats-header.sh`. A model found it while trying to fix [the same for C and Python](given-output-repeats-header.md).

**How it shows.** A model opens its table before the load, and writes the header if `INQUIRE` gives the size 0. After a resume the table has two headers. No row is lost.

**Cause.** Each launch's file begins empty.

**Fix.** A unit keeps its own length and offset, so nothing can be written under it. `kedge_loading` writes [a primer](../priming-a-launchs-file.md) through the unit instead, if that is formatted and not of direct access. The script failed before that.

**Elsewhere.** A Fortran program that calls only SCR has no such binding, so a unit that it has open across the restart gets no primer.
