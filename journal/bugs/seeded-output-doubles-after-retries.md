# A resumed launch that loads again twice adds its whole file of --output to the output once more

Script: `test/privileged/outputs/seeded-output-doubles-after-retries.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is plain: a model goes back to its last checkpoint when a step blows up, and does so twice in a launch that was resumed. There is no fault.

**Promise:** 15, and outputs.md: the output has each step once.

**How it shows:** The job ends with 0. The output should have the rows 1 to 8, and has `1 2 3 4 1 2 3 nan 3 4 5 nan 5 6 7 8`. Later checkpoints mark these rows as saved.

**Cause:** `kdg_restart_feed` in client/c/outputs/feed.c carries `seeded` over every later restore. By the second of those, the program's file has abandoned rows in its middle, so it no longer begins with the run's file. `forget_dropped_seed` concludes that the program has begun its file anew, sets `skipped` and `taken` to 0, and all of the file is copied behind the saved rows.

**Regression:** Yes. Release 0.5.0 passes. Seeding came with 7fdde9d8, and for open files with 352ffdb6.

**Fix.** A restore [no longer fills the launch's file](header-for-empty-file-comes-twice.md).

**Test.** The script, which failed before that.

**Cost.** A header that goes by the file's size came again at each launch, until the file got [a primer](../priming-a-launchs-file.md).
