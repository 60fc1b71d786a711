# After the store is renamed, a finished output begins empty on another rank

Script: `test/privileged/outputs/moved-store-empties-new-writers-output.sh`.

**Found by** a model that tested a fix, with random layouts, kills and moves.

**Class.** LOSS. The trigger is unusual, but needs no fault: a job's store is renamed, or the job is copied, and another rank then names a finished output after the restore.

**Promise.** Promise 15: an output that was not moved away has exactly the checkpoint's rows. outputs.md lets another rank go on with a finished output after a restore.

**How it shows.** The last rank adds a row to a file and drops it. The store is renamed, and the job goes on with one more rank. The file then has only the new row, and the job ends with 0. Without the renaming it has both.

**Cause.** `merge_finishes` in client/c/outputs/finished.c sets `note` on each mark of such a job. `kdg_guard_finishes` then skips `guard_finish`, which would leave the mark on the file. So `kdg_resume_berth` in fill.c finds no mark for the new rank.

**Release 0.5.0** has it too. It is where the fixes in ef0e6a7f and 2c9f3df5 meet.

**Fix.** The restore leaves such a mark on the file too, in an attribute of its own, so that a copy of a job does not replace the original's.

**Test.** `moved-store-empties-new-writers-output.sh`, which failed before the fix.

**Cost** (reasoned). One attribute for each such output at a restore.
