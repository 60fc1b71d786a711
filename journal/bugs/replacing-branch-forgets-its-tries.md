# A branch's first leg that set its steps back forgot its own tries

Script: `test/e2e/workflow/replacing-branch-forgets-its-tries.sh`. A model found it, as a tester of the fixes to legs after release 0.7.0, which did not have it.

**How it showed.** A branch counted its legs anew, and its leg 1 used `KEDGE_REPLACE`. Its first try failed after the leg's last checkpoint. Every retry gave 70, and said that no try of this leg had saved that checkpoint.

**Cause.** The retry read the launch of the original's leg 1, with the original's tries.

**Fix and cost.** They are those of [the branch that took its original's legs again](replacing-branch-takes-originals-legs.md).
