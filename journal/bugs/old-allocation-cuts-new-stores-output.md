# A replaced allocation cut a new store's output

A model found it in 0.5.0, on the real programs.

**How it showed.** The same, if the successor has a new store. See [old-allocation-cuts-copied-output](old-allocation-cuts-copied-output.md).

**Cause.** The stamp had only an epoch, and a new store begins at the first.

**Fix.** The stamp names the store too. Another store's output is changed only once the job's own store has vouched for it. See [rule 7](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/old-allocation-cuts-new-stores-output.sh` failed before the fix.

**Cost.** Such a restore waits while the store is down.

**Elsewhere.** Two jobs whose stores are both sound, and that both name one output, still take it from each other. What is cut is kept.
