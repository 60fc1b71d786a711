# A watched job cannot resume, since the header of a file that was made after its checkpoint counts as saved rows

Script: `test/privileged/watch/watch-later-file-keeps-header.sh`.

**Found by** a model that tested the system.

**Class.** CRASH. The trigger is an ordinary fault: one crash of a model that makes a history file for each period.

**Promise.** watch.md: a job resumes from its saved set. Status 70 is for a program that empties an output and would lose saved rows, but this file did not exist at the checkpoint.

**How it shows.** A model writes a set at each month's end. It makes a new history file for each month, with a header that says when. It crashes after month 3, and resumes from the set of month 2. The restore leaves the header in the file of month 3. The model makes that file again, and the job ends with 70, because it "did not keep the saved rows". Each later run puts the header back, and ends in the same way. By the code, a model that appends would have the header twice instead, and one that opens with `status='new'` would fail.

**Cause.** A set is saved only after the next is begun, so `lengths` in internal/launch/watched/cuts.go marks files that were made after it. Such a file's mark is the offset of its first record. `judgeRestored` in spares.go then defends those bytes.

**Release 0.5.0** does not have it, so this is a regression.

**Fix.** A program may make an output again whose saved bytes have no record. Its spare stays until the launch has saved, so a crash before then still finds the checkpoint's bytes.

To go by when the file was made was not built. The script makes it in the same tick as the set. And a model that opens the next month's file just after its set may not write that header again.

**Cost.** Such a header is lost if the program empties the file and writes none, as in release 0.5.0.

**Elsewhere.** A model that appends its header without looking has it twice, as it would without Kedge.

**Test.** The script, which failed before the fix.
