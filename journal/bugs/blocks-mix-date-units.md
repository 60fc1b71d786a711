# Blocks of one array were saved with different units of time

Script: `test/privileged/bindings/blocks-mix-date-units.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use, of an uncommon type.

**How it showed.** NumPy picks days on one rank and minutes on another. The save succeeds, and the reader gives the year 73978.

**Cause.** The unit is only in the note, which `alike` ignores: internal/format/atlas/block.go:232.

**Fix.** The atlas takes the unit from the note, and a save whose blocks or `same` values differ in it is refused. A restore on another layout makes that comparison for each saved block too. Integers may still be loaded from dates, since C and Fortran have no other way to read them.

**Test.** The script, which failed before the fix.

**Cost.** None.
