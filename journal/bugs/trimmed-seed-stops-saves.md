# A model that trims its file of --output after the load, by a rename, can never save again

Script: `test/privileged/outputs/trimmed-seed-stops-saves.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE. The trigger is plain. The model has kept its own restart code, which drops later rows from its table if that exists, by way of a temporary file. It reopens the table for each row.

**Promise:** 15 lets a program empty or delete its file as it starts. outputs.md does say that a job fails if the launch's file has been rewritten, but this model touches the file only because Kedge now puts it there.

**How it shows:** The first run works. In each resumed launch, the first save fails with "has been emptied, moved or rewritten since the restore", and the job ends with 70.

**Cause:** `kdg_seed_feed` gives the model the saved rows. The model's copy has the same bytes, so `forget_dropped_seed` keeps `seen`. But it has another inode, so `is_fed_file` fails.

**Regression:** Yes, from 7fdde9d8. Release 0.5.0 passes.

**Fix.** A restore [no longer fills the launch's file](header-for-empty-file-comes-twice.md).

**Test.** The script, which failed before that.

**Cost.** A header that goes by the file's size came again at each launch, until the file got [a primer](../priming-a-launchs-file.md).

**Since 0.6.0.** The launch's file [has the saved rows again](../seeding-a-launchs-file.md). A program that rewrites them is seen to do so, and is relaunched once without them. The script is unchanged.
