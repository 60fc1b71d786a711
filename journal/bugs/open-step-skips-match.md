# open-step-skips-match

Script: `test/privileged/store/open-step-skips-match.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** With an old log, `kedge.open(store)` refuses, but `step=20` gives the abandoned data with `passed_over` False.

**Cause,** by the finder's reading. reader/reader.go:81 has no `MatchAtRest`.

**Fix.** None has been tried yet, and the script is expected to fail.
