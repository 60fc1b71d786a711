# A rule in steps kept pins out of the store

**Found by** a model that tested the core (`owed-newest-starves-pins`). It takes no fault and no wait, and does not depend on the cluster's size.

**How it showed.** The rule was the manual's `2,6h:4,1000steps:5`, the job checkpointed every 1,000 steps, and the store was slower than the job. A pin of step 3,000
stayed on the nodes alone while eight later checkpoints became durable. Its drain never began.
With `2,1000steps:5,100000steps:20`, no multiple of 100,000 ever reached the store, though the store finished two drains in each such period. Steps 100,000, 200,000
and 300,000 were deleted with "the store is too slow", and steps 116,000, 211,000 and 306,000 were kept in their place.

**Promise.** internals.md: the store gets "the newest saved checkpoint, taking turns with pinned ones". operate.md: the rule keeps "one at each of the last five multiples".
`kedge run` and `drain --wait` still drain the pin at the end. Until then it is lost with the allocation or with two racks, however long ago it was taken, and
such pins pile up on the nodes' disks, which are sized for none.

**Cause.** catalog/policy.go, `DrainOf`, had `PinTurn = !Pinned(id) && !Owed(id)`. A drain of the newest checkpoint counts as the pins' turn if that one happens to be pinned or owed.
If checkpoints are at least as far apart as the rule's smallest spacing in steps, every one is the first of its period. So `PinTurn` is never true, and `NextDrain` always takes the newest.

**Fix.** Only the drain of the oldest pinned or owed checkpoint uses up the pins' turn. That is the one that `NextDrain` takes in their turn, and both now get it from one function.

**Tests.** The script, and the second half of `TestWaitsOvertakeAPinOnlyOnce`, in which the job waits for pins.

**Cost.** While a slow store is behind such a rule, the newest checkpoint gets every other drain where it got all of them, so the newest durable one can be one drain older.

**0.3.0** did the same.

The script is now the coordinator's story of the same name, which fails with the fix taken out.
