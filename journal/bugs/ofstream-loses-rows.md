# Rows in an ofstream's buffer were lost

A model found it in 0.5.0, on the real programs.

**How it showed.** An unflushed `ofstream` loses 10 rows of 20, with no error.

**Cause.** Such a stream was detected for every output, but refused only for `--output`.

**Fix.** It is refused for all, unless the program has called `kedge_output_flushed`. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/ofstream-loses-rows.sh` failed before the fix.

**Cost.** A C++ program needs that call. So does one whose C stream has no row by its first checkpoint, if it uses file streams elsewhere.

**Elsewhere.** A buffer over a plain descriptor, such as Go's `bufio.Writer`, cannot be seen. A rehearsal finds that, and a false declaration.
