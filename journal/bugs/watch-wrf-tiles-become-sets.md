# WRF's tiles passed for sets

Script: `test/privileged/watch/watch-wrf-tiles-become-sets.sh`. A model found it in 0.5.0, on the real programs.

**How it showed.** With `wrfrst_d01_{time}`, the job ended with 0, and its durable checkpoint had one tile of four.

**Cause.** A time takes any number of fields.

**Fix.** See [watch-time-takes-tile-and-prunes](watch-time-takes-tile-and-prunes.md).
