# A VeloC model with two names cannot save once its checkpoint is lost

Script: `test/e2e/veloc/veloc-cannot-save-after-lost-checkpoint.sh`. A model found it.

**How it shows.** A VeloC model restarts two names from the store, which then loses a file of that checkpoint. Every `VELOC_Checkpoint` of that launch fails, though the model holds the only whole state. With one name it saves on.

**Cause.** `saved_carry_others` reads the other names from the checkpoint again at the first call, and has no way on if that fails.

**Fix.** A run's first restart from a checkpoint with several names fetches all of them, and the first checkpoint lets go of its own name. If a rank lacks the memory for that, the run fetches at its first checkpoint, as before.

To save the first name alone would have left a newest checkpoint that lacks the others. To hold it back until all names have come would wait for ever for a name that is written only once.

**Test.** The script, which failed before the fix.

**Cost.** The read moves from the first checkpoint call to the restart, and has one name more. Until that call, each rank holds a copy of all its names, where it later holds all but one.
