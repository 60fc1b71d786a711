# old-exports-mix

Script: `test/upgrade/store/old-exports-mix.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (0.3.0).

**How it showed.** An import has rank 0 at step 20 and rank 1 at step 10.

**Cause,** by the finder's reading. ops/archive/import.go:194.

**Fix.** None has been tried yet, and the script is expected to fail.
