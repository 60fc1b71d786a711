# A row that is added to a finished output while a save is under way survives the restore of that save

Script: `test/privileged/outputs/row-during-save-stays-in-finished-output.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is an ordinary fault: a killed rank, in a program that does not wait for its saves.

**Promise:** Promise 15 says that after a restore an output has exactly the rows that it had at the checkpoint.

**How it shows:** A model names its log for each event, adds a row, and drops it. Rank 0 logs an event just after its call of step 2, before the other rank has made that call. The save completes, and the rank is killed. The resumed job ends with 0, and the log keeps the row of lost work. It would be cut only if the program named the file again.

**Cause:** The "again" line records `stamp.begun_after`, which is the newest checkpoint that the rank knows to be saved, here step 1. `is_disturbed` in client/c/outputs/finished.c needs `again.after >= restored`, so it takes the naming for one that came before the restored checkpoint.

**Release 0.5.0:** It gives the same wrong output.

**Fix.** [The same as for a rollback](rollback-leaves-finished-output-uncut.md): no IDs are compared for an output that one rank has finished.

**Test.** The script, which failed before the fix.

**Cost.** None.

**Elsewhere.** See there for an output that several ranks have finished.
