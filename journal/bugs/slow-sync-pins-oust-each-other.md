# On a store that is slow to sync, two pins oust each other's drains for ever

Script: `slow-sync-pins-oust-each-other` (with `cachingfs.c`). A model that tested the latest fixes found it. It takes one lasting condition, and no error.

**How it shows.** The store needs 20 s to sync a bundle, and `--attempt-deadline` is 10 s. The job pins steps 2 and 3, and ends. The leader then drains 2, 3, 2, 3 and so on, leaving each
after 10 s. The store synced 12 bundles without an error, and nothing became durable. With `kedge drain --wait` running, step 3's drain is left and begun again every 10 s.

**Promise.** 13, with a slow store: the pins never reach the store, so all work goes with the allocation. `slow-sync-never-drains.md` allows for this only "while the job saves on".

**Cause.** `giveUp` leaves a drain that has stood still for `--attempt-deadline` if `NextDrain` names another checkpoint. Before 44ae0ba0, the drain of a newest checkpoint that was pinned or owed
left `PinTurn` false, so `NextDrain` named the same one and it ran to its end. Now `PinTurn` is true during it, so each drain is left for the other. Unlike a task's patience since f8f45751, that limit
does not grow. It also applies to a final drain, which is then chosen again and starts from nothing.

**Earlier code.** The code before that commit and 0.3.0 pass: this is a regression of 44ae0ba0. If the newest checkpoint is neither pinned nor owed (`PLAIN=1`), the fault is older.
The default deadline is 2 min, so with it the sync must take longer than that.

**Fix.** A drain may also stand still for as long as the earlier ones did together, if they were left while they were writing. So the limit doubles until a drain ends, and is then as before.

**Tests.** The script, also with `PLAIN=1` and `ASK=1`, and `TestOnlyADrainThatWasLeftWhileWritingGivesTheNextLonger`. The script and the test failed before.

**Cost.** If drains hang in the middle one after another, each is left twice as late as the last.

**Not changed.** A final drain that stands still may be left and begun again, now with twice the time. A new leader starts again from `--attempt-deadline`.
