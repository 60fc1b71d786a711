# A renamed set was not looked at again when it proved to be the last

Scripts: renamed-last-set-assumed and renamed-last-set-falls-back. A model that tested the fixes to watched sets found it.

**How it showed.** A healthy job ended with 70 at every rerun, if its last set had [a late logger](rank-ahead-in-output.md) or [had fallen back in size](growing-stump-saved.md).

**Cause.** Both rules accept a program's last set. But a renamed set is tried at once, before the exit, and was tried again only after another write.

**Fix.** The last set is always tried again at the exit.

**Test.** The scripts.

**Cost.** At most one more inspection.
