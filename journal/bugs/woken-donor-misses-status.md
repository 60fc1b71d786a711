# Old nodes that woke left at once if they missed one status

Script: `test/privileged/copies/woken-donor-misses-status.sh`. A model found it, since `absent-donor-given-up` failed about once in 100 runs.

**How it showed.** The old `kedge run` said "handed over" within 0.1 s of waking, before its agents had rejoined. Kept checkpoints that only they had stayed lost.

**Cause.** If no leader answers, `custody` makes a status from the store log. That left out the donors which were missed. A question that is under way as the nodes freeze has timed out when they wake.

**Wrong guesses.** A stale clock in the supervisor, and donors that the leader forgets too early, were both ruled out by reading. A freeze within milliseconds of the hand-over showed the bug once in 30 runs, and its events showed that the leader had done right.

**Fix.** That status has them too.

**Test.** The script keeps the old nodes from the leader for 8 s. It failed 2 of 2 runs before, and passed 8 of 8 after.

**Cost.** Such nodes stay up to 30 s longer if the new allocation has already ended.
