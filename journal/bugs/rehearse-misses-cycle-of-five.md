# A rehearsal resumed only where a five-day mean ends

Script: `test/privileged/rehearse/rehearse-misses-cycle-of-five.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With daily checkpoints and five-day means, a forgotten sum is EXACT. A real resume gives a wrong mean.

**Cause.** rehearse/rehearse.go:171 resumes from one checkpoint, the fifth.

**Fix.** It resumes from two checkpoints in a row. See [what a rehearsal tries](../what-a-rehearsal-tries.md).

**Test.** The script, which failed before the fix.

**Cost.** A sound job is run three times in place of twice.
