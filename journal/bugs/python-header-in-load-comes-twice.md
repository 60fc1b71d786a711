# A header that was written inside the load came twice

A model found it in 0.5.0, on the real programs.

**How it showed.** A header that is written inside the `load` block comes twice in `--output`. Status 0.

**Cause.** Files were flushed as the load began, and measured as it ended.

**Fix.** They are flushed at both ends. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/python-header-in-load-comes-twice.sh` failed before the fix.

**Cost.** One more search in each load.

**Elsewhere.** Fortran's loop had the same gap, and now flushes at both ends too.
