# A header that is a numbered list, or begins with a ruler, comes again at each launch

A model found it, as a tester. Its trigger is any resume of a job with `--output`.

**How it showed.** One table began with `# Probe 0` and `# Probe 1`, and another with a ruler that also closes each group of rows. Each had its header twice, with status 0.

**Cause.** Neither first line passed for a header, so the launch's files got no [primer](../priming-a-launchs-file.md), though the manual's rule covers both.

**Fix.** If the first line does not pass, the first that is no ruler is tried. It is a header if rows of numbers follow it, and no line among those differs from it only in numbers. The primer then reaches to that line. As before, this decides only whether a file is primed, and never whether a byte is a row.

**Cost** (reasoned). As for any primed file.

**Test.** `test/e2e/outputs/numbered-header-comes-twice.sh`, which failed before the fix.

**What remains.** Above rows that begin with text, such a header looks like a row. That is a form of [the open bug](binary-header-comes-twice.md).
