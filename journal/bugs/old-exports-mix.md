# An import mixed two exports of 0.3.0

Script: `test/upgrade/store/old-exports-mix.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (0.3.0).

**How it showed.** An import has rank 0 at step 20 and rank 1 at step 10.

**Cause,** by the finder's reading. ops/archive/import.go:194.

**Fix.** An export that lists no checksums needs `--edited`. Its total is still checked first, so that the error can name a loss.

**Test.** The script, which fails on 0.5.0.

**Cost.** Users of such exports give that flag, or export again.

**Elsewhere.** A directory that was made by hand, with no ID, is imported as before. So is a watched set of one rank, whose record lists its files by name and size (`old-watched-export-cut`).
