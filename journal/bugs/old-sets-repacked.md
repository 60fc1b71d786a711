# Packing old sets anew ended the job with 70

Scripts: old-sets-repacked and second-phase-ends-at-floor. A model that tested the second round of fixes to watched sets found it.

**How it showed.** A script compressed its older sets under their own names after the model had finished. Release 0.3.0 exited with 0.

**Cause.** [A second phase that counts from 1 again](old-directories-rewritten.md) can make the same writes, and then its last set is in no checkpoint.

**Fix.** Where new files have taken the old names, as `nccopy` and `h5repack` need, the job is no longer ended. The set that was replaced last is saved beside the
program's last set. So if it was a second phase after all, its result is durable too. A restore moves aside a file that stands in the way of such a set.

At first only sets before the last saved one were looked at, so a second phase that ended at that label lost its result. A model that tested the fix found that.
All sets before the newest now count.

**Test.** The scripts and `TestTheLastSetToBeReplacedIsSavedToo`.

**Cost.** The last checkpoint holds two sets. A second phase that renames its files into place runs unprotected until it ends. Status 70 remains for files that
are written over in place, for a launch that writes no new set, and for sets in directories on a file system that gives no times of birth.

## After 0.5.0

That release saved no second set, so the job ended with 70 again. `test/e2e/watch/old-sets-repacked.sh` showed it.

**Fix.** An earlier set's file that has come to begin as a packer's does, and did not before, has been packed. A second phase writes the format of the first. A size would not do, since sets may vary.

**What remains.** `h5repack`, or a second `gzip`, keeps the format, and so makes the same writes as a second phase. That job still ends with 70, with its last set durable. Pack after `kedge run`.
