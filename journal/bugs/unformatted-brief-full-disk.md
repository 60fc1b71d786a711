# A disk that was full for a moment left a hole in an unformatted output

A model found it in 0.5.0, on the real programs.

**How it showed.** A Fortran model appended unformatted records while its disk filled and emptied. No statement failed, and the next checkpoint was saved with a hole in the file.

**Cause.** gfortran drops its buffer after a failed write, and seeks past the gap, [as for a formatted unit](gfortran-brief-full-disk.md).

**Fix.** Such a file may hold zeros, so the clerk asks for a hole in its new bytes. If it finds one, a trial write shows whether that file system stores zeros as holes anyway. On one that does, or that reports no holes, as NFSv3, the gap is still not seen. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/unformatted-brief-full-disk.sh` failed before the fix.

**Cost.** One call for each such output and checkpoint. A stream may not skip a whole block with `POS=`.

**Elsewhere.** A unit of direct access may skip records, and is not checked.
