# A copied SCR job put its checkpoint over the first job's files

Script: `scr-copy-writes-outside-prefix.sh`. A model that reviewed the fixes to the SCR and VeloC libraries found
it.

**How it showed.** The restart files were in `../restart`. `SCR_Init` in a copy made at step 3 set the first job's step 8 aside and
put step 3 there, where the first job's table would take it for an edit. Release 0.3.0 wrote nothing there.

**Cause.** A path outside the prefix is stored as an absolute one, and `SCR_Init` now puts a checkpoint at its own paths unasked.

**Fix.** A checkpoint records its prefix and a hash of its store's name. If both differ and that prefix still exists, the library
refuses to copy a file to a path outside the prefix. The prefix alone would not do, since some jobs start each allocation in a new
directory.

**Tests.** The script, which failed before the fix.

**Cost.** The record gains a line, and checkpoints of 0.3.0, which lack it, are not guarded. Such a copy cannot go on from those
paths while the first job's directory has its name.

**Not built.** Keys relative to the working directory would follow this copy, but not one whose program makes its names absolute.
