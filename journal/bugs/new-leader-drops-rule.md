# A new leader dropped checkpoints that the rule names

Script: `new-leader-drops-rule`. A model that tested the leader saw it by reading, and another made it repeat.

**How it showed.** Five checkpoints waited for a slow store, and calls were being skipped for want of disk. The leader died, and its successor deleted step 2.

**Cause.** Such checkpoints may go only if the store stands still. A new leader counted the drain in hand as having stood still for ever, until it saw it move.

**Fix.** It counts from its own start. So it also gives up a drain that never moves for a newer one, as the leader that began it would.

**Test.** The script.

**Cost.** If the store does stand still, a change of leader puts off making room by up to `--attempt-deadline`.
