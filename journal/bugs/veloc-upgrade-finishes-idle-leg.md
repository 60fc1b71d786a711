# After an upgrade, a VeloC leg finished with no work

Script: `test/upgrade/store/veloc-upgrade-finishes-idle-leg.sh`. A model found it, as a tester of the fixes to legs after release 0.7.0.

**How it showed.** Release 0.7.0 finished a leg with the versions 100 and 1. The next leg saved nothing, and finished on the same checkpoint.

**Cause.** The old record's step, 1, was compared with the checkpoint's highest version, 100.

**Fix.** If the job's newest checkpoint has the old record's step, the next leg begins at that checkpoint, with all its versions.

**Cost.** None.
