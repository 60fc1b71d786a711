# A short job that used a name again ended with 0

Script: `test/privileged/watch/watch-two-names-short-job.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A program writes r.1, r.2 and r.1 again. The job ends with 0, its last restart is not saved, and a restore gives the one before.

**Cause,** by the finder's reading. internal/launch/watched/sequence.go:87: falls count only after several, and after a wait; an exit does not look at them.

**Fix.** At an exit with 0, one rewrite of an earlier set is enough for status 70, unless the job has `--done`. The first try compared the sets' modification times, and `slot-time-steps-back` showed that a clock which is set back would then fail a right job. A rewrite before the watcher has looked at the set is not seen.
