# A header comes again if a checkpoint precedes the first row

Script: `test/e2e/outputs/header-before-first-row-repeats.sh`, which is open. A model found it, as a variant that [the fix for rewritten tables](read-table-repeats-header.md) misses. 0.7.0 has it too.

**How it shows.** The model writes a row at every second step. Each leg adds one more header, with status 0.

**Cause.** Kedge compares two launches at their first checkpoint call, when neither has written a row.

**Fix.** None has been tried yet. The launch with the saved rows wrote nothing by that call, and the one without them wrote the output's beginning, which may be evidence enough.
