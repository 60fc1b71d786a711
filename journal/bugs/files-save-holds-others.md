# One rank's error in `kedge files` held the others for two minutes

Script: files-save-holds-others. A model that followed up the testers' leads found it.

**How it showed.** One rank could not read a file. The others waited for the deadline, and were told only that time had run out.

**Cause.** Only a directory that could not be listed led to a skip. Every other early return left the call unmade.

**Fix.** Any error before the checkpoint call becomes a skip, with the call's step and its pin, so a missed pin is remembered even for a single process. In a restore, a rank whose directory is unfit still takes part before it fails.

**Test.** The script, `TestARankThatCannotSaveOrRestoreHoldsUpNoOther` and `TestAPinThatCannotBeSavedIsRemembered`.

**Cost.** None.
