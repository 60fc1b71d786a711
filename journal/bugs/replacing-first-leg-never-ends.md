# A first leg that replaced a trial never finished

Script: `test/e2e/workflow/replacing-first-leg-never-ends.sh`. A model found it, as a tester of the fixes to legs after release 0.7.0.

**How it showed.** The leg replaced a trial at step 100 with `KEDGE_REPLACE`, and ran to step 10. That try gave 75, and every later one 70.

**Cause.** The fall from 100 was taken for a rollback. The retry then took step 10 for the leg's beginning.

**Fix.** If a try of the leg has itself saved a checkpoint that is behind the leg's beginning, the leg has replaced that work, and begins where the leg before it ended.

**Cost.** Kedge must see such a checkpoint. A leg whose only checkpoint has the trial's very step still needs `--last-step`, which the message says.
