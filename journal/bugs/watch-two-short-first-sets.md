# watch-two-short-first-sets

Script: `test/privileged/watch/watch-two-short-first-sets.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Two sets that are cut at one length make a durable stump. The program resumes from it to a wrong result, and the job ends with 70 only at its next whole set.

**Cause,** by the finder's reading. watched/whole.go:107.

**Fix.** None has been tried yet, and the script is expected to fail.
