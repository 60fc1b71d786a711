# A recall never ended on a slow store

Script: `test/privileged/launch/recall-fails-on-slow-store.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (two faults).

**How it showed.** The heir's launcher freezes, and the store takes 1 s a request. Nobody runs the job, in one run for 260 s. With a quick store it is back in 23 s.

**Cause,** by the finder's reading. By the review's reading, launch/runner.go:217-224 gives each recall 3 s. No new epoch was claimed.

**Fix.** A recall gets `--node-wait` in place of 3 s. That alone changed nothing: the store's log of requests showed that the old `kedge run` never found the new leader, since that takes four requests, and both a poll and a client's look at the store end after 3 s. A failed poll now starts a search that goes on beside the later ones, and a client that knows no address doubles the time of each look. That also lets every command find the leader on such a store.

**Cost.** None.
