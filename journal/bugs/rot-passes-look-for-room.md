# rot-passes-look-for-room

Script: `test/privileged/copies/rot-passes-look-for-room.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A byte of a pin rots in the store. The nodes run short of room, and give up its good copies.

**Cause,** by the finder's reading. control/coordinator/collect/room.go:196 asks only for a look, which reads no data.

**Fix.** None has been tried yet, and the script is expected to fail.
