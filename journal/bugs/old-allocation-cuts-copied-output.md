# A replaced allocation cut an output that had been copied

A model found it in 0.5.0, on the real programs.

**How it showed.** A cut-off allocation cuts its successor's finished output, once that has been copied without attributes.

**Cause.** A file with no stamp counted as epoch 0.

**Fix.** It counts as unknown, so the store must vouch first. See [rule 7](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/old-allocation-cuts-copied-output.sh` failed before the fix.

**Cost.** Such a restore waits while the store is down.

**Elsewhere.** The ranks and `kedge run` use one function.
