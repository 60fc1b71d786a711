# watch-drift-without-rank

Script: `test/privileged/watch/watch-drift-without-rank.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** With `r.{step}.*`, a fast rank's sets vouch for a slow rank's unfilled file. The job resumes from zeros, with status 0.

**Cause,** by the finder's reading. All files of a pattern are one part (watched/rule.go:118).

**Fix.** None has been tried yet, and the script is expected to fail.
