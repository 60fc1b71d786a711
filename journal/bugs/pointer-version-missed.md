# A set whose pointer was never read got another set's

Scripts: `slot-gets-stale-pointer` and `pointer-skips-a-version`. A model that tested the clients and `kedge run` found both. 0.3.0 has them too.

**How it showed.** Two sets came close together, so no listing found the pointer of the first. Slot A of step 30 was saved with `restart.A 10`, and the job ended with 0 and a wrong sum.
Set 30 was saved with `restart.31 restart.30`, and the job could not resume.

**Cause.** Any version that had the label would do. The first script also met a second fault: if both sets fell into one tick of the clock, the later was taken for the end of that slot's turn before.

**Fix.** A slot's version must not be older than the set before. Any other version must not name a later set that was there by then. A set with no version is not saved.
A file that has been written over after a pause is no longer called late for having the same time.

**Tests.** The scripts, and `TestASetWhosePointerWasMissedGetsNoOther`.

**Cost.** Such a set is not saved, even if the pointer has only the slot's name.

Removed with the inference that [the one rule](../one-rule-for-watched-sets.md) replaced: `slot-gets-stale-pointer`, `pointer-skips-a-version`.
