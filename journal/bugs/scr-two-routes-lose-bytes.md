# An SCR checkpoint lost bytes of a file that was reached through two routed paths

Script: `test/privileged/scr/scr-two-routes-lose-bytes.sh`.

**Found by** a model that tested the system.

**Class.** LOSS. The trigger is unusual, but has no fault.

**Promise.** Promise 3: a restore gives the exact bytes of the checkpoint call. `SCR_Complete_output` had confirmed them.

**How it shows.** Rank 0 routes a checkpoint's directory, and writes the header of a file in it. Each rank then routes that file, and writes its part. The checkpoint succeeds, but has zeros for the header. Each restart then fails in `SCR_Init`, with "No such file or directory" for a copy. If the user deletes the directory, the restart succeeds, and reads the zeros.

**Cause.** Each routed path is staged apart, so one key is listed twice, and the later copy replaces the earlier. `seed_drop_outdone` refuses just this, but `dataset_gather` in client/scr/gather.c calls it only for a checkpoint that is an output too.

**Release 0.5.0** has it too.

**Suggested fix.** Call that check for every staged dataset. Files that ranks write beside their routed paths can share a key too, so it should not require a directory.

**Fix.** Every staged dataset that has an unrouted file is checked. Two files for one path are refused unless their bytes are equal. Equal ones, which ranks may each write beside their own, also failed every restart, since their times differed. They now get one time. scr-ranks-share-side-file shows both cases.

**Test.** The script, which failed before the fix.

**Cost.** Such a dataset costs each rank a list of 40 bytes for each file of the job. That is reasoned, and not measured.
