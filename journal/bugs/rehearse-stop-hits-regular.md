# A rehearsal's stop fell on a regular checkpoint

Script: `test/e2e/rehearse/rehearse-stop-hits-regular.sh`. A model found it, as a tester.

**How it showed.** A model asks for advice twice between checkpoints, and forgets its running sum. The verdict was `EXACT`.

**Cause.** The stop always came at the second advice after the first checkpoint, which here is in the step of the next.

**Fix.** If the unbroken run has a checkpoint of the stop's step, another run stops at the third advice. To count a job's calls and choose one would not do: two calls for each checkpoint look alike whether they come before it or after it.

**Test.** The script, which failed before the fix.

**Cost.** One more run for a job that has a checkpoint at that advice, as one that checkpoints only when it is advised to does.
