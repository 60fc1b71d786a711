# A watched job saved nothing after its first month

Script: `test/e2e/watch/finished-month-stops-saves.sh`, which failed before the fix. A model found it.

**How it showed.** With a file for each month and no `--output-flushed`, only step 3 of 21 was saved while the job ran.

**Cause.** Every output needed a record later than the set, and a finished file never gets one.

**Fix.** A file needs none if it is closed, and [its successor has one](../watched-outputs-by-rule.md#a-finished-file-needs-no-later-record). The script also checks two files that only look finished.

**Cost.** If a pattern has a wildcard, each save asks every node which outputs are open.
