# Lost pins took the room of the rule's checkpoints

Script: `test/privileged/copies/lost-pins-take-room.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Four undrained pins were lost with their nodes. Four saved checkpoints of the rule are then deleted for room, with 9 of 36 MiB in use.

**Cause.** The estimate of room counted each pin that was not durable, even one with no copies.

**Fix.** The estimate is gone, with the limit of eight. See [one-gate.md](../one-gate.md).
