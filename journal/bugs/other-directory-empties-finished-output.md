# A job that is resumed from another directory loses the history of a finished output

Script: `test/privileged/outputs/other-directory-empties-finished-output.sh`.

**Found by** a model that tested the system.

**Class.** WRONG. The trigger is plain use, with no fault.

**Promise.** Promise 15, and outputs.md: if a finished output stays, and the rank names it again, it goes on from its end.

**How it shows.** At each step, a model names its output by one absolute path, adds a row, and drops it. The user starts it from one directory, and resumes it from the one below. No file has moved. The output begins empty, and its saved rows go to a cut. The job ends with 0 and says nothing.

**Cause.** `merge_finishes` in client/c/outputs/finished.c takes a new working directory for a move of the job. It rewrites each name that lay below the old directory, even one that the program gave in full, and does not look whether a file is there. The real name then has no mark, and no stamp that would refuse it.

**Release 0.5.0** has it too.

**Fix.** If there is a file at the saved name and none at the translated one, the list keeps both. The restore leaves the first alone, since it may be that of a job of which this is a copy. A rank that names it goes on from its mark.

**Cost** (reasoned). A few more look-ups for each finished output, in the first run from another directory.

**Test.** The script, which failed before the fix.
