# rehearse-misses-cycle-of-five

Script: `test/privileged/rehearse/rehearse-misses-cycle-of-five.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With daily checkpoints and five-day means, a forgotten sum is EXACT. A real resume gives a wrong mean.

**Cause,** by the finder's reading. rehearse/rehearse.go:171 resumes from one checkpoint, the fifth.

**Fix.** None has been tried yet, and the script is expected to fail.
