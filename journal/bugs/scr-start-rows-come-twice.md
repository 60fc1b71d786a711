# A header that came between SCR_Init and the restart came twice

A model found it in 0.5.0, on the real programs.

**How it showed.** A header that is written between `SCR_Init` and the restart comes again in the middle of `--output`. Status 0.

**Cause.** `SCR_Init` restores, so the header counted as a row after the restore.

**Fix.** `SCR_Complete_restart` begins the feed again, once after each restore. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/scr-start-rows-come-twice.sh` failed before the fix.

**Cost.** One flush and look at each file of `--output`.

**Elsewhere.** `VELOC_Restart_end` does the same. A program that reads its files with no restart call gives no such moment.
