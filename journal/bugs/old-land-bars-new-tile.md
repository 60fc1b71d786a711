# A run that had loaded all of an old array with land could not add a tile

Script: `test/upgrade/python/old-land-bars-new-tile.sh`.

A model found it, on the real programs at 02dcd426. Its class is PROMISE, and its trigger is plain use. It is a regression of 02dcd426; release 0.5.0 saves. journal/what-a-run-has-loaded.md admits the limit, but the manual does not.

**Promise.** Old checkpoints load, and blocks restore on any layout. The manual bars an unfilled block only if the new layout leaves saved cells out.

**What the user sees.** Sea ice that 0.5.0 saved in some tiles resumes on another number of ranks, loads them all, and spreads to a new tile. The save fails with `rank 0 has not restored "ice.3", which checkpoint 1000000001 holds`, although it holds no such tile.

**Cause.** A record of 0.5.0 has no `Cells`, so `isAll` in internal/format/atlas/loaded.go never counts an array with land as loaded. `kdg_check_filled` in client/c/regions/filled.c then refuses, where 0.5.0 only pinned.

**Fix.** An old record's boxes give the number of its saved cells.

**Test.** The script, which failed before the fix.

**Cost.** None.
