# Pins that return after a restore has gone behind them are not drained, and stop all saves if they fill a node

Script: `test/privileged/copies/returned-pins-stop-saves.sh`.

**Found by** a model, as a tester.

The class is HANG, and the trigger is unusual: undrained pins fill a node's `--disk`, and their other holders come later than `--restore-wait`. Checkpoints that a rule in steps names do the same.

Promise 13 says that a pin reaches the store. Promise 7 lets calls be skipped for room, but here the room never comes although all nodes and the store are well.

The job resumes from step 2. The late nodes then make the pins of steps 10 to 40 whole. The status says "Drain idle", and every required call of the run fails for want of room.

The cause is that `Catalog.Drainable` refuses every checkpoint that is newer than `Run.Chosen`, so as not to raise the floor, until the run's first save has passed it over. That save needs the room that only a drain can free. `makeRoom` turns to the store, but the owner's own shard is still refused, since `PastDisk` is set only for unknown copies.

Release 0.5.0 has it too.

**Fix.** It is that of [lost-newer-fragments-stop-saves](lost-newer-fragments-stop-saves.md). The first save passes the pins over, and they are then drained.
