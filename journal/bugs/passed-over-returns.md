# A checkpoint that was passed over came back

**Found by** a model that tested the limits that the manual admitted.

**How it showed.** With the store down, the job fell back past a checkpoint, took another course, and was told that it had saved.
The nodes that knew this were lost, the holders of the old checkpoint returned, and the next restore took it.

**Cause.** While the store was away, most of the nodes could vouch for a gap in its place. A later allocation need not have any of
them.

**Fix.** The first save after a real fall back is withheld until the store log has its gap. That also holds for the first save
after a restore from an earlier epoch, if nodes were not heard that may know of a newer checkpoint. Gaps that pass over nothing,
and pins, still go by the nodes. Refusing a restore that has heard from less than half of the last roster was the other way, but
it would have given up whole checkpoints after any small overlap of allocations.

**Tests.** `TestASaveAfterAFallBackIsWithheldUntilTheStoreLogHasItsGap`, the script, and the simulation. The fault scenario
`passed-over` and two unit tests demanded the save during the outage, and now demand that it waits.

**Cost.** A job that falls back, or is rolled back, while the store is down is told of no save until the store is back. Its
checkpoints are written to the nodes meanwhile, until those are full.
