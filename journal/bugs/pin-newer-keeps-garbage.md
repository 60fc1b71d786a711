# After `--pin-newer`, a crash's leftovers stayed for good

Script: `test/privileged/copies/pin-newer-keeps-garbage.sh`. A model found it in 0.6.0, on the real programs.

**How it showed.** A job was rolled back with `--pin-newer`, and later lost power during a save. With a slow store, 19 of the last 25 calls were then skipped for lack of disk.

**Cause.** After such a rollback, any copy with no record [might be of a pin](late-holder-drops-pin-to-be.md), for the rest of the job. The last resort that dropped them was never reached while a drain moved.

**Options.**

| Option | Why not |
|---|---|
| Reach the last resort sooner. | It drops what may be a pin, for room. It has [gone altogether](diskless-room-drops-unheard-save.md). |
| Let go the copies of a run that has a checkpoint after the rollback. | It misses a crash in a run's first save, and a node that returns after those checkpoints were deleted. |
| Stamp each bundle with the newest ID that its run had heard of. | It is exact, but the index has one fixed encoding, whose hash the records name. |

**Fix.** The store log's `unknown_pins` narrows the doubt in two ways.

1. A rollback is settled if all nodes were heard before the next save, or if its epoch had saved before it. No record is then away. This covers the leftovers of the crash that usually comes just before a rollback.
2. While a rollback is not settled, the log lists the last 256 runs that began after it. None of their copies can be its pin.

The field is absent unless such a rollback was made. If it is lost, as by `kedge recover`, more copies stay, and none goes.

**Tests.** The script, which failed before the fix, and two stories in `unknown_test.go`, each with a planted bug.

**Cost.** Copies from before an unsettled rollback still take room, until their record comes, or the operator gives them up. An event says so at the first shortage. If they leave no room at all, the job saves through the store.
