# A rank that gained a block long after its load could not save

Script: `test/privileged/bindings/reshard-refuses-later-block.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After a full load on another count, and several saves, the ice reaches a rank that had none. Its save gives `KEDGE_EUNSAFE`, the job dies, and the advice is `KEDGE_REPLACE`.

**Cause.** The rank's list of unfilled arrays is never cleared: client/c/regions/filled.c:40.

**Fix.** A rank answers for an array only if the run has left some of it unloaded, and only until the run has saved. See [the rule for what a run has loaded](../what-a-run-has-loaded.md).

**Test.** The script, which failed before the fix.

**Cost.** See the rule.
