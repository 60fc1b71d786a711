# A wrapper that came after the first save was never flushed

A model found it in 0.5.0, on the real programs.

**How it showed.** A TextIOWrapper that is put over the output's binary file after the first save is never flushed. Steps 6 to 10 are missing after a resume, with no error.

**Cause.** The binding kept the result of its first search.

**Fix.** It searches again [once a known file may have been wrapped](python-searches-heap-at-each-save.md). See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/python-later-wrapper-unflushed.sh` failed before the fix.

**Cost.** One more search for each new wrapper.

**Elsewhere.** C's streams and Fortran's units were already listed at each call.
