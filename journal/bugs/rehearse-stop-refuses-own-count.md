# A rehearsal blamed a job for what the stop itself had shifted

Scripts: `test/e2e/rehearse/rehearse-stop-refuses-own-count.sh` and `rehearse-stop-refuses-rewritten-file.sh`. A model found it, as a tester. It came with [the rehearsed stop](rehearse-never-stops.md).

**How it showed.** A right model takes a checkpoint ten steps after its last one. After the stop its last checkpoint was at step 92, and not 100, so the verdict was `BAD RESTART`. With `--checkpoints`, such runs also end at other steps, so a file that the job rewrites at each step differed.

**Cause.** The stopped run was compared almost as a killed one is, though it has one more checkpoint.

**Fix.** The step of the last checkpoint does not count after a stop. If the later checkpoints are shifted, only named files count. If the runs were cut short at other steps, only protected outputs do, since those are appended.

**Test.** The scripts, which failed before the fix.

**Cost.** For such jobs the stop proves less. The rehearsal says so if nothing is left to compare.
