# recall-fails-on-slow-store

Script: `test/privileged/launch/recall-fails-on-slow-store.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (two faults).

**How it showed.** The heir's launcher freezes, and the store takes 1 s a request. Nobody runs the job, in one run for 260 s. With a quick store it is back in 23 s.

**Cause,** by the finder's reading. By the review's reading, launch/runner.go:217-224 gives each recall 3 s. No new epoch was claimed.

**Fix.** None has been tried yet, and the script is expected to fail.
