# An empty block of dates stopped the save

Script: `test/privileged/bindings/empty-date-block-bars-save.sh`.

A model found it, on the real programs at 02dcd426. Its class is PROMISE, and its trigger is unusual. It is a regression of 02dcd426; release 0.5.0 saves and resumes.

**Promise.** Blocks may be uneven, and a program that worked with release 0.5.0 still works.

**What the user sees.** A rank with no drifters gives `numpy.array([], "datetime64")` as its block. The save fails, since one node describes the array as `<M8[D]` and the other as `<M8`.

**Cause.** `add` in internal/format/atlas/chart.go now compares units, even those of a block that has no cells.

**Fix.** Dates with no unit go with those of any, and the array takes the unit of a block that has one.

**Test.** The script, which failed before the fix.

**Cost.** None.
