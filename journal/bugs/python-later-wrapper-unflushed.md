# A wrapper that came after the first save was never flushed

A model found it in 0.5.0, on the real programs.

**How it showed.** A TextIOWrapper that is put over the output's binary file after the first save is never flushed. Steps 6 to 10 are missing after a resume, with no error.

**Cause.** The binding kept the result of its first search.

**Fix.** It searches at each save, unless the output is a text file whose lower layers nothing else refers to. For a binary file, a count of references would miss `f = TextIOWrapper(f)`. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/python-later-wrapper-unflushed.sh` failed before the fix.

**Cost.** With a binary output, each save pays for the search, which took 0.2 s with three million objects.

**Elsewhere.** C's streams and Fortran's units were already listed at each call.
