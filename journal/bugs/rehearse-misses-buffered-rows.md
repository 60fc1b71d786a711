# A rehearsal's kill hid rows that a real one leaves twice

Script: `test/privileged/rehearse/rehearse-misses-buffered-rows.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** An unprotected log that is flushed after each call is EXACT, even with `--compare`. A real node's death then gave 130 rows for 120 steps, with status 0.

**Cause.** client/c/session/rehearsal.c:16 holds the rank as it enters the call, so the rows die in their buffer.

**Fix.** Before the second kill, one call returns unsaved. See [what a rehearsal tries](../what-a-rehearsal-tries.md).

**Test.** The script, which failed before the fix.

**Cost.** None beyond that of the second kill.
