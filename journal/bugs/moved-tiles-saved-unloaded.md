# A run saved an array of which it had loaded no cell

Script: `test/privileged/bindings/moved-tiles-saved-unloaded.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual: the program forgets a field.

**How it showed.** With tiles dealt anew on as many ranks, a run that loaded no cell of an array may save its own. The old checkpoint is pinned.

**Cause.** client/c/regions/filled.c:43 checks arrays only if the count differs.

**Fix.** The leader adds up the cells that the ranks loaded, whatever their number. See [the rule for what a run has loaded](../what-a-run-has-loaded.md).

**Test.** The script, which failed before the fix.

**Cost.** See the rule.
