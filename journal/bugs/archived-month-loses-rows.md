# archived-month-loses-rows

Script: `test/privileged/outputs/archived-month-loses-rows.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A model withdraws a finished month and moves it to an archive. After one kill, the restore begins that month empty, and the model moves 2 rows over the archive's 10. Status 0; no file has the saved rows.

**Cause,** by the finder's reading. takeover.c:124 ignores the spare if the file is missing, :157 takes that for "moved away", and :283 deletes the spare.

**Fix.** None has been tried yet, and the script is expected to fail.
