# A later leg's missed pin barred an earlier leg

Script: `test/e2e/workflow/abandoned-pin-bars-earlier-leg.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** After a rollback to the end of leg 1, leg 2 exited with 11 on every try, for a pin that leg 3 had missed.

**Cause.** Every missed pin of the job counted against a finish.

**Fix.** A leg's finish leaves out those that were missed before its last checkpoint, at a later step. They stay listed, and count against the leg that reaches them.

**Cost.** None.
