# A corrected watched job is sent back to the unsaved set of a halted trial

Script: `test/privileged/watch/watch-halted-trial-becomes-input.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is plain use, with no fault, of a model that reads its sets back.

**Promise:** P14 and W3: a job starts only from its input or from a saved set.

**How it shows:** The user halts a job after its first set, corrects the forcing and the restart period, and runs again. Kedge moves the old set aside, and the model starts from nothing. At the first save, Kedge ends that launch and resumes from the abandoned set. The status is 0, and the result is 5055 instead of 60.

**Cause:** It is that of watch-reset-job-takes-old-set: `checkRemade` goes back to any whole set that an earlier launch read, even if this launch has shown the same habit of reading its own sets. This case has no save and no reset, so clearing the doubt at those does not mend it.

**Regression:** Yes, from 64311486. Release 0.5.0 gives 60.

**Fix.** The job goes back to a set, or takes one out of `kedge-aside-*`, only within the `kedge run` that doubted it, where the user has had no turn. A later run goes on if it reads its own sets or has lower labels, and is refused otherwise.

**Test.** The script, which failed before the fix.

**Cost.** A job that has gone back, and is stopped before its first save, is refused until its input is named.

**Since then,** a job must [declare its start](../declaring-a-watched-start.md). Kedge no longer guesses from reads, and takes nothing back from `kedge-aside-*`.
