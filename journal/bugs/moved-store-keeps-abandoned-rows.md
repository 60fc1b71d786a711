# After the store is renamed, a finished output keeps the rows of an abandoned run

Script: `test/privileged/outputs/moved-store-keeps-abandoned-rows.sh`.

**Found by** a model that tested the system.

**Class.** WRONG. The trigger is unusual, but has no fault: a rollback, a renamed store, and a second rollback that goes forward again.

**Promise.** Promise 15: after a restore, an output has exactly the rows that it had at the checkpoint.

**How it shows.** A model names its output, adds a row and drops it at each step. Run a reaches step 2, and after a rollback to step 1, run b reaches step 3. The store is renamed, and the operator goes forward to step 2 of run a. Run c then leaves the rows `1a 2b 3b 3c 4c`, and ends with 0. An export and an import into a new store did the same as the rename.

**Cause.** `merge_finishes` in client/c/outputs/finished.c takes a job in the same directory with another store's name for a copy, and sets `note`. `kdg_guard_finishes` then leaves the file alone. When the rank names it again, `note_finding` in fill.c takes the other run's rows for the user's change, and goes on from their end.

**Release 0.5.0** is wrong too, in another way: the output has only `3c 4c`.

**Fix.** A mark whose file the restore has left alone says so. If the rank then names that output, and Kedge has cut it since, it goes back to the mark. The restore still does not touch it, since a copy of the job may run in the same directory with outputs elsewhere.

**Cost.** None.

**Test.** The script, which failed before the fix.
