# A watched leg finished although no model ran

Script: `test/e2e/workflow/watched-leg-does-nothing.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** A script that hid its model's failure to start finished the first leg after a spin-up, or any half-done leg.

**Cause.** Every watched launch counted as having run, and any step after the last leg's counted as this leg's.

**Fix.** If the script may hide a failure, the last launch must have saved a set, or the store must say that this leg's model had ended: see `ended-leg-needs-no-second-run.sh`. See [a leg finishes on evidence](../leg-evidence.md).

**Cost.** A try that is cut off between its last set and its exit leaves a leg that needs `--last-step`, or a script that stops at a failure: see [that case](watched-leg-stopped-at-its-end.md).
