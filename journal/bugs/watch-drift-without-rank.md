# A fast rank's sets vouched for a slow rank's file

Script: `test/privileged/watch/watch-drift-without-rank.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** With `r.{step}.*`, a fast rank's sets vouch for a slow rank's unfilled file. The job resumes from zeros, with status 0.

**Cause,** by the finder's reading. All files of a pattern are one part (watched/rule.go:118).

**Fix.** If the program has several ranks and a pattern has no `{rank}`, a set is finished only by a later one with as many files. The first try applied that to every job, and `doubted-twice` showed that a serial program would then lose its last whole set. Making each text of `*` a part was turned down, since names that never recur would never be finished. The cost is that a set with an extra file is passed over for the next.
