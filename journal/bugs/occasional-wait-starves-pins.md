# A job that waits for the store now and then keeps pins out of it

**Found by** a model that tested the core (`occasional-wait-starves-pins`). It takes no fault. It is a sibling of `polling-starves-pins`.

**How it showed.** The job pinned step 2, and called `kedge_wait(KEDGE_DURABLE)` at every fifth step. Six later checkpoints became durable. The pin's drain
was begun six times and never finished, so the pin stayed on the nodes alone while the job ran. With the rule `2,10steps:20` and a wait at steps 5, 15, 25 and so on,
no multiple of 10 reached the store in 125 steps, and the first five that were owed (steps 1, 10, 20, 30, 40) were deleted with "the store is too slow"; steps 5, 15, 25, 35 and 45 stood in for them.

**Promise.** internals.md: the store gets "the newest saved checkpoint, taking turns with pinned ones". No numbered promise is broken at once, since
`kedge run` and `drain --wait` still drain the pin at the end. But the pin is lost with the allocation however long ago it was taken, and such pins pile up on the nodes' disks.

**Cause.** coordinator/drain.go. After a drain that ranks waited for, nobody waits, so the pin's drain begins with `Final` false and sets `servedWait` false.
At the next wait `giveUp` leaves it (`urgent != k && !Final`), and `takesItsTurn` is false for want of `servedWait`. Files that are not finished are thrown away.
So the pin gains nothing whenever one bundle takes longer to drain than the gap between two waits. The earlier fix covers only a job that is already waiting again when the drain ends.

**Fix.** The waits of ranks overtake a pinned or owed checkpoint only once. If it is older than one whose drain was waited for, its own drain is not left for the next wait (`keepsItsTurn`).
It is still left for an operator, for a run that is stopping, and if it fails or stands still. It is not begun as final, since a job's last checkpoint would then wait behind it, and could miss its deadline.
A job that waits only at pinned or owed steps also needs the fix of `owed-newest-starves-pins.md`.
With the rule above, steps 1 and 10 to 110 were durable when the job ended.

**Tests.** The script, `TestWaitsOvertakeAPinOnlyOnce` and `TestAnOvertakenPinStillGivesWay`.

**Cost.** A job's second and later waits for the store can each take one more drain, while pins or owed checkpoints are behind. A new leader does not know what was waited for, so one more drain may be left.

**0.3.0** did the same.

The script is now the coordinator's story of the same name, which fails with the fix taken out.
