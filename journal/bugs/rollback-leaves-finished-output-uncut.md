# A rollback leaves the later rows in an output that was finished at the checkpoint

Script: `test/privileged/outputs/rollback-leaves-finished-output-uncut.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is plain use: one `kedge rollback`.

**Promise:** Promise 15 says that after a restore an output has exactly the rows that it had at the checkpoint.

**How it shows:** A model names its log of events for each event, adds a row, and drops it. It logs the steps 1 and 4. The operator rolls back to step 2, and the mended model has no further event. The job ends with 0, and the log still has the row of step 4. Those rows are cut only if the program happens to name the file again.

**Cause:** `is_disturbed` in client/c/outputs/finished.c takes a later naming for lost work only if `again.after >= restored`. A rollback commits the old data under a new and higher ID, so that is never true.

**Release 0.5.0:** It gives the same wrong output.

**Fix.** To name an output again takes its mark off the rank's list. So if only one rank has finished it, and the checkpoint has the mark, any naming from that mark came later, whatever the IDs say. The mark now records that its rank was alone. That also covers a naming before the save was confirmed.

**Test.** The script, which failed before the fix.

**Cost.** None.

**Elsewhere.** An output that several ranks have finished [had the same bug](rollback-leaves-shared-output-uncut.md), and one rule now serves both.
