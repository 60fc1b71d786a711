# A VeloC name that was no longer written barred every leg

Script: `test/e2e/veloc/veloc-old-name-bars-legs.sh`. A model found it, as a tester of the fixes to legs after release 0.7.0.

**How it showed.** After a spin-up had saved one name as version 500, legs that saved another as 10, 20 and 30 gave 70 on every try.

**Cause.** Legs went by the highest version of any name, which never rose.

**Fix.** Checkpoints are compared name by name, and a leg's step comes from the names that it has written. `TestMarksAreComparedNameByName` has the cases. See [a leg finishes on evidence](../leg-evidence.md).

**Cost.** A leg's record also holds the versions. If `KEDGE_REPLACE` takes any one name back, the legs that had a later version of it no longer count.
