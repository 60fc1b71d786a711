# New rows of --output are dropped if they equal the saved ones, and the model opens its file with "w"

Script: `test/privileged/outputs/equal-rows-pass-for-seed.sh`.

**Found by** a model that tested a fix.

**Class:** LOSS. The trigger is unusual. A model reopens its file for each row, and empties it at its first. Its rows have no step number and are all alike, as for a dry gauge, and it resumes from its first checkpoint. There is no fault.

**Promise:** 15 allows a program to empty its file on opening it after a restore, and outputs.md says that the output has each step once.

**How it shows:** Eight steps leave four rows, with no cut, and the job ends with 0. If only the second half of the rows are alike, as with rain at step 1 alone, every launch is refused with "has been emptied, moved or rewritten since the restore", and the job can never go on.

**Cause:** `forget_dropped_seed` in client/c/outputs/feed.c can tell that the program has emptied the seeded file only by its content. When the new rows match the seed, they are skipped as if they were the seed.

**Regression:** Yes, from 7fdde9d8. Release 0.5.0 passes.

**Fix.** A restore [no longer fills the launch's file](header-for-empty-file-comes-twice.md).

**Test.** The script, which failed before that.

**Cost.** A header that goes by the file's size came again at each launch, until the file got [a primer](../priming-a-launchs-file.md).

**Since 0.6.0.** The launch's file [has the saved rows again](../seeding-a-launchs-file.md). A program that rewrites them is seen to do so, and is relaunched once without them. The script is unchanged.
