# watch-only-set-is-short

Script: `test/privileged/watch/watch-only-set-is-short.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A job's only set is cut short, and becomes durable. The next run ends with 0 and a wrong result.

**Cause,** by the finder's reading. whole.go:85: the only set has nothing to be judged by.

**Fix.** None has been tried yet, and the script is expected to fail.
