# A leg that had gone on still counted as finished

Script: `test/e2e/workflow/reopened-leg-counts-as-finished.sh`. A model found it, as a tester of the fixes to legs after release 0.7.0.

**How it showed.** A leg that was taken for finished too early went on with a later `--last-step`, and crashed. The next leg was admitted, and computed the rest.

**Cause.** The early record was set aside only for that request.

**Fix.** The same rule as for [a branch](branch-takes-originals-legs.md): the launch takes the record back.

**Cost.** After a mistaken `--last-step`, the leg must be run again with the right one.
