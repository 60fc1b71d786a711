# watch-two-names-short-job

Script: `test/privileged/watch/watch-two-names-short-job.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A program writes r.1, r.2 and r.1 again. The job ends with 0, its last restart is not saved, and a restore gives the one before.

**Cause,** by the finder's reading. internal/launch/watched/sequence.go:87: falls count only after several, and after a wait; an exit does not look at them.

**Fix.** None has been tried yet, and the script is expected to fail.
