# The output of a rank that came back keeps the rows of lost work, if the job goes on without that rank

Script: `test/privileged/outputs/returned-rank-keeps-lost-rows.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is ordinary. A job shrinks, grows again, crashes before its next save, and goes on with the smaller number of ranks. A rollback to a checkpoint of the smaller run does the same.

**Promise:** 15. After a restore, an output has exactly the rows that it had at the checkpoint.

**How it shows:** `rows.1` had the steps 1 and 2 at the checkpoint. The job ends with 0, and the file has 1, 2 and 5.

**Cause:** Rank 0's list has the file as finished, with `HELD_ALONE`. The returning rank takes that mark in `take_mark` of client/c/outputs/finished.c, which lists no finding for such a mark. So `is_disturbed` takes the later rows for the user's own.

**Regression:** No. It is a gap in 19f0cddd, and release 0.5.0 does worse.

**Fix.** `take_mark` lists the naming for every mark.

**Test.** The script, which failed before the fix.

**Cost.** One synced line for each such output.

**Elsewhere.** A rank that names its own finished output before the restore takes the same path.
