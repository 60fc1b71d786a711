# The reader took a step from a log that did not match

Script: `test/privileged/store/open-step-skips-match.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** With an old log, `kedge.open(store)` refuses, but `step=20` gives the abandoned data with `passed_over` False.

**Cause,** by the finder's reading. reader/reader.go:81 has no `MatchAtRest`.

**Fix.** All readers get the log from `ledger.ReadView`, which matches it against the data.

**Test.** The script, which fails on 0.5.0.

**Cost.** The listings of `Match`.

**Elsewhere.** A checkpoint that is named by its ID is still read from such a store, so a backup that cannot be written stays readable.
