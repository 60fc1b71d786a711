# A rehearsal refused a job that had saved only step 0 at its stop

Script: `test/e2e/rehearse/rehearse-stop-refuses-step-zero.sh`. A model found it, as a tester. It came with [the rehearsed stop](rehearse-never-stops.md).

**How it showed.** A right model saves step 0, and exits without a checkpoint when it is advised to stop. The verdict was `NOTHING PROVEN`, after both kills had agreed.

**Cause.** The stop comes soon after the first checkpoint, and a rehearsal does not resume from step 0.

**Fix.** The rehearsal says that it tried no resume from a stop, and keeps the verdict of the kills. Such a job resumes only from its regular checkpoints, which the kills have tried.

**Test.** The script, which failed before the fix.

**Cost.** What such a job does to its files at a stop is not judged.
