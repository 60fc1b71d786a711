# lost-pins-take-room

Script: `test/privileged/copies/lost-pins-take-room.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Four undrained pins were lost with their nodes. Four saved checkpoints of the rule are then deleted for room, with 9 of 36 MiB in use.

**Cause,** by the finder's reading. control/coordinator/collect/keep.go:67 counts each pin that is not durable, with or without copies.

**Fix.** None has been tried yet, and the script is expected to fail.
