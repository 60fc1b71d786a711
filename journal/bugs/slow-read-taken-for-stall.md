# A slow read was taken for a stall

A model saw it once at 48 kB/s, and the [campaigns](../campaigns-of-weeks.md) repeated it.

**How it showed.** A verify said of sound files that they "could not be read: it made no progress", and a pin's read-back began again for ever.

**Cause.** A read showed progress only by whole chunks of 2 MiB, and a task ends after 30 s without any.

**Fix.** Checks and restores also count what has come of the next chunk. That is capped at one chunk, so tries that fail are no progress for long.

**Test.** `TestAReadMovesWithinAChunkButItsRetriesDoNotForEver`, with the planted bug `slow-read-is-a-stall` in `internal/lab/hours`.

**Cost.** None.
