# Sets stopped matching, and nothing was said

Script: `test/privileged/watch/watch-names-stop-matching.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Once `%g` prints `r.1e+06`, nothing is saved and nothing is said. Status 0, seven sets later.

**Cause,** by the finder's reading. Strays are named only before the first set (watched/strays.go:32).

**Fix.** A name that would match but for a step printed with an exponent or as asterisks is treated like a label that falls, so the job ends with 70. Other names that match nothing are still told only before the first set, since results look the same.
