# A restore left a month that was begun after the set

Script: `test/e2e/watch/later-month-left-in-place.sh`. A model found it in 0.7.0, on the real programs, after an ordinary fault.

**How it showed.** The month kept its header. A model that appends had it twice, and one that insists on a new file failed at every launch.

**Cause.** A checkpoint marked each file that existed when its set was saved, which is after the next month's first record.

**Fix.** A file that was made after the set, and has no record of it, is left out, so the restore moves it away. See [the rule for outputs](../an-output-comes-back.md).

**Cost.** A model that makes the next month's file just after its set, and does not make it again when it resumes, now finds its header in a cut after a failure, [unless it has a `--done` file](month-opened-with-set-loses-header.md).
