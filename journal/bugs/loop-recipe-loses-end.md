# The manual's loop could lose its last round

Script: `loop-recipe-loses-end.sh`. A model that tested the launcher found it.

**How it showed.** The job failed between the model's last round and its `kedge files save`. The relaunch restored the round before, skipped the loop, and exited with 0.

**Cause.** The recipe in docs/run.md looked for the mark of the end in the working directory, which no restore takes back.

**Fix.** The recipe keeps the mark inside the saved directory.

**Test.** The script, which takes the loop from the manual.

**Cost.** Copies of the old recipe need the same change.
