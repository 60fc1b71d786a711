# An idle retry finished a leg after a look at its checkpoint

Script: `test/e2e/workflow/idle-retry-finishes-leg.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** A program that only restored made the job count as ended, so a try that ran no model finished the half-done leg.

**Cause.** The word that the model had ended was the job's, whichever program had run.

**Fix.** A leg goes only by its own record. See [a leg finishes on evidence](../leg-evidence.md).

**Cost.** Up to two small writes to the store for each try.
