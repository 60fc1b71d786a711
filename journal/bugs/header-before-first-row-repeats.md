# A header comes again if a checkpoint precedes the first row

Script: `test/e2e/outputs/header-before-first-row-repeats.sh`. A model found it, as a variant that [the fix for rewritten tables](read-table-repeats-header.md) misses. 0.7.0 has it too.

**How it shows.** The model writes a row at every second step. Each leg adds one more header, with status 0.

**Cause.** Kedge compares two launches at their first checkpoint call, when neither has written a row.

**Fix.** `NAME.kedge-bare` now tells a launch that wrote nothing from one of which nothing is known. The next launch is refused if it has written only the output's beginning, and the earlier one had not.

**Cost.** A right model is refused if all that it has written by a checkpoint repeats the output's first bytes, and its last launch had not got so far. The refusal loses nothing.
