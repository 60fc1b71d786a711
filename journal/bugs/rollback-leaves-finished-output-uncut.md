# A rollback leaves the later rows in an output that was finished at the checkpoint

Script: `test/privileged/outputs/rollback-leaves-finished-output-uncut.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is plain use: one `kedge rollback`.

**Promise:** Promise 15 says that after a restore an output has exactly the rows that it had at the checkpoint.

**How it shows:** A model names its log of events for each event, adds a row, and drops it. It logs the steps 1 and 4. The operator rolls back to step 2, and the mended model has no further event. The job ends with 0, and the log still has the row of step 4. Those rows are cut only if the program happens to name the file again.

**Cause:** `is_disturbed` in client/c/outputs/finished.c takes a later naming for lost work only if `again.after >= restored`. A rollback commits the old data under a new and higher ID, so that is never true.

**Release 0.5.0:** It gives the same wrong output.

**Suggested fix:** Compare with the ID that the data was first saved under, as by keeping the newest saved ID in the list of finished outputs. `cut_if_begun_since` in aside.c makes the same comparison.

**Fix.** None has been tried yet, and the script is expected to fail.
