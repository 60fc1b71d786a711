# `kedge import` waited for ever on a FIFO named `checkpoint.json`

Script: `test/e2e/export/import-waits-on-fifo.sh`.

**Found by** a model, from a lead.

**How it showed.** Only SIGKILL ended it.

**Cause.** Only `contents.json` had been checked.

**Fix.** One function reads all three of an export's lists.

**Test.** The script, which failed before the fix.

**Cost.** None.
