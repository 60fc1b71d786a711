# moved-tile-changes-date-unit

Script: `test/privileged/bindings/moved-tile-changes-date-unit.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Tiles of days load into seconds if the tile has changed rank, so 2020 becomes 1970.

**Cause,** by the finder's reading. The binding checks the unit against the rank's own shard only: client/python/kedge/_saved.py:126.

**Fix.** None has been tried yet, and the script is expected to fail.
