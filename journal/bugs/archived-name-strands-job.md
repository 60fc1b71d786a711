# After one kill, a job that reuses the name of an archived output gives up

A model that tried to break [the rules for outputs](../where-saved-rows-are.md) found it, on the real programs. No release had it.

**How it showed.** A model archived a seasonal output, named it again some saves later, and was killed. Each restore demanded the archived rows.

**Cause.** The checkpoint kept the mark of a finished file that had been moved away, and the restore took the next file of that name for it.

**Fix.** The first run that names it again notes that it had gone, and later runs and restores go by that.

**Test.** `test/privileged/outputs/archived-name-strands-job.sh` failed before the fix.

**Cost.** A line in `NAME.kedge-marks` each time.

**Elsewhere.** It also serves a file that is moved only after later checkpoints.
