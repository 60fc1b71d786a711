# purge-then-outage-for-room

Script: `test/privileged/copies/purge-then-outage-for-room.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The same for a pin's file that was purged just before an outage. See [rot-passes-look-for-room](rot-passes-look-for-room.md).

**Cause,** by the finder's reading. control/coordinator/collect/room.go:196 lets the copies go when the look fails.

**Fix.** None has been tried yet, and the script is expected to fail.
