# Retried restores stayed one round apart

Script: restore-retry-never-meets. A model that tested the client libraries found it.

**How it showed.** One agent was down for a restore, and was then started. Every later try by all ranks timed out.

**Cause.** The agent numbers a rank's restores, and a new agent began at 0. Its rank got the last round's old error at once, while the others waited in the next round.

**Fix.** The rank says in its greeting how many restores have ended since its last checkpoint call. The agent passes over that many rounds, but only ones that have already failed.
Numbering the rounds in the rank was rejected: a rank that retries alone, while the others still wait for it, would run ahead of them.
So was passing over every failed round: a slow rank would then miss the error that the others got.

**Test.** The script, which fails on 0.3.0. **Cost.** The greeting uses a field that was 0.
