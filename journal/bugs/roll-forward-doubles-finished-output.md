# After a trial from an earlier checkpoint, the return to a later one doubles the rows of a finished output

Script: `test/privileged/outputs/roll-forward-doubles-finished-output.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is plain use: a rollback, a run, and a rollback to the checkpoint that was left.

**Promise:** Promise 15 says that after a restore an output has exactly the rows that it had at the checkpoint. The changelog says that a finished output comes back whole after a roll forward.

**How it shows:** At each step a model names its output, adds a row, drops it, and saves. The job runs to step 3. A trial runs from step 2 to step 6. The operator returns to the first step 3, and runs to step 6. The job ends with 0, and the output has the steps 1 2 3 4 5 6 4 5 6.

**Cause:** The record in `NAME.kedge-marks` that a finished output was named again goes by `kdg_key_of_mark`, which includes the inode. The trial finished the same rows in another inode, so nothing is listed for the restored mark. The file still begins with the marked bytes, so `is_disturbed` is false, and `note_finding` then takes the rows of the trial for a change by the user.

**Release 0.5.0:** It fails too, in another way: the output has only the steps 4 to 6.

**Fix.** If no run has named the output again from this mark, a restore also brings it back when the list of cuts has grown and its length differs. The inode stays in the key, since it tells two months with the same bytes apart.

**Test.** The script, which failed before the fix.

**Cost.** A line that the user adds to a finished output goes to a cut, if Kedge has cut that file since the checkpoint.

**Elsewhere.** The key also had the running sum, which a later checkpoint of the same file may have taken further. By the code, that hid the line of any finished output of over 16 KiB from the earlier checkpoint. The key now leaves it out.
