# Dates changed their unit when their tile changed rank

Script: `test/privileged/bindings/moved-tile-changes-date-unit.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Tiles of days load into seconds if the tile has changed rank, so 2020 becomes 1970.

**Cause.** The binding checks the unit against the rank's own shard only: client/python/kedge/_saved.py:126.

**Fix.** Each rank now gets the outline of every array, and that has the unit, so the binding's comparison covers tiles that others saved. The same gap was there on another number of ranks, where the outline had no unit.

**Test.** The script, which failed before the fix.

**Cost.** None.
