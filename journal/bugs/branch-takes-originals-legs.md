# A branch took its original's legs for its own

Script: `test/e2e/workflow/branch-takes-originals-legs.sh`. A model found it, as a tester of the fixes to legs after release 0.7.0.

**How it showed.** A branch counted its legs anew, and its leg 1 was half done. A request for leg 2 gave 0 with nothing run, and leg 3 ran from the middle of leg 1.

**Cause.** The copied records were set aside only for the request that named the first leg.

**Fix.** A finished leg counts only if the next one that was launched starts at its end. See [a leg finishes on evidence](../leg-evidence.md).

**Cost.** A branch that has launched its first leg by mistake needs `--first-leg` to go on with the original's next.
