# After one kill, an archived month's rows come again in the next month's file

A model that tried to break [the rules for outputs](../where-saved-rows-are.md) found it, on the real programs. No release had it.

**How it showed.** A model dropped `month.txt`, archived it, saved, and named it again. After one kill, the archive had three steps twice.

**Cause.** The checkpoint kept the mark of a finished file that had been moved away, and the restore took the next file of that name for it.

**Fix.** The first run that names it again notes that it had gone, and later runs and restores go by that.

**Test.** `test/privileged/outputs/archived-month-comes-back.sh` failed before the fix.

**Cost.** A line in `NAME.kedge-marks` each time.

**Elsewhere.** The same note serves a file that a lost run archived after going on with it.
