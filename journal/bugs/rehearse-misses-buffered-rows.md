# rehearse-misses-buffered-rows

Script: `test/privileged/rehearse/rehearse-misses-buffered-rows.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** An unprotected log that is flushed after each call is EXACT, even with `--compare`. A real node's death then gave 130 rows for 120 steps, with status 0.

**Cause,** by the finder's reading. client/c/session/rehearsal.c:16 holds the rank as it enters the call, so the rows die in their buffer.

**Fix.** None has been tried yet, and the script is expected to fail.
