# After `kedge reset`, a watched job goes on from a set of the job that was reset

Script: `test/privileged/watch/watch-reset-job-takes-old-set.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is ordinary: a model that reads its sets back, one early crash, and later a reset with another restart period.

**Promise:** `kedge reset` says that the next run "starts from the beginning, or from any restart files of its own that you leave in place". See also W3.

**How it shows:** A trial crashes after its first set, is relaunched, and finishes. The user resets the job, removes its sets, and runs another experiment. Kedge ends that launch at its first save, takes the trial's first set out of an old `kedge-aside` directory, and resumes from it. The status is 0, and the result is 5055 instead of 60.

**Cause:** The `doubtedSet` in `.kedge-input` outlasts the job's first save and the reset, and `findStart` carries it on. In `checkRemade` (watched/brought.go), the case `isWhole && len(s.output) == 0` comes before the test for a habit of reading, and assumes that any whole set is right to start from.

**Regression:** Yes, from 64311486. Release 0.5.0 gives 60.

**Fix.** [No later run goes back](watch-halted-trial-becomes-input.md), and the first save clears the doubt.

**Test.** The script, which failed before the fix.

**Cost.** One more write to the store, for a job that had a doubt.

**Since then,** a job must [declare its start](../declaring-a-watched-start.md). Kedge no longer guesses from reads, and takes nothing back from `kedge-aside-*`.
