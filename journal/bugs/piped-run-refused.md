# `kedge run --output ... | FILTER` is refused though no row passes through the filter

A model that tried to break a fix found it, on the real programs. No release had it.

**How it showed.** A script put the time before each line that `kedge run --output` printed. The job ended with 2.

**Cause.** [The fix for a filter](loop-relays-rows.md) refused every shell after `kedge run`.

**Fix.** One is refused only behind a filter that holds lines back, or if it has the output open.

**Test.** `test/privileged/outputs/piped-run-refused.sh` failed before the fix.

**Cost.** A lone loop that lags, and writes the output against the manual, can still lose lines as in 0.5.0.

**Elsewhere.** `awk` and `sed` go by the same rule.
