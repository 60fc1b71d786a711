# `--fall-back` jumped over a whole checkpoint

Script: `fall-back-skips-whole.sh`. A model that tested the operator's tools found it.

**How it showed.** With step 300 damaged, the job went back to step 100 and never tried step 200. If the store kept only two, it gave up.

**Cause.** The newest checkpoint that was not lost was taken for the one that the job had failed on, though no restore may go behind a lost durable one.

**Fix.** If the last launch restored nothing, the job failed on the newest checkpoint that is not passed over, lost or not.

**Tests.** The script, and `TestFallingBackFromALostCheckpointTriesTheNext`.

**Cost.** None.
