# An outage cost durable checkpoints their last copies, with no look

Script: `test/privileged/copies/outage-drops-unlooked.sh`. The manual admitted it as a limit, and seed 451 of the simulation showed it. A model then repeated it on the real programs.

**How it showed.** A file of the newest durable checkpoint was purged, the store went away, and the job saved on. The nodes gave up the only good copies, although their disks were as large as the manual asks.

**Causes.**

1. [The gate](../one-gate.md) let an earlier look do in any shortage. That exception was older than the way to wait with one copy, and nobody had asked since whether disks still need it.
2. Any error of the store ended the wait for a look, so none was tried on a store that was merely read-only or full.
3. In the simulation, a diskless node that had reported no figure for its memory counted as full.

**Fix.** Copies that are all on disks now go only with their proof. While they wait, they keep one copy of each bundle and take the drain's room, as a pin does. A proof's first look starts even while the store fails, and gets up to a heartbeat. Unknown memory is no shortage.

**Tests.** The script, `TestOnlyCopiesInMemoryGoIfTheStoreCannotBeLookedAt` and `TestAStoreThatTakesNoWritesIsLookedAtBeforeCopiesGo`. The first of those replaces a test that demanded the drop from disks. `test/privileged/copies/long-outage-on-eight-states.sh` shows that saves still go on.

**Cost,** reasoned and not measured. With the default `--keep`, disks of six to eight states used to save on through an outage. They now skip calls, as smaller ones always did. Each further `--keep` can need one more state then. If a look is slow and the disks are full, a drain that nothing else keeps starts again with the newest checkpoint.
