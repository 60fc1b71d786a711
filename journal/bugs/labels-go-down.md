# Sets with lower labels were ignored

Script: labels-go-down. A model that tested the launcher found it.

**How it showed.** Sets named month-day-year passed New Year. None was saved from then on, nothing was said, and the job exited with 0.

**Cause.** Listings skip everything at or below the last saved label. A lower label above that was also taken as proven by the set written before it.

**Fix.** A label that newly appears below the highest, or a usual file of an old set that is written again, is named in the log and never saved. Three
that are spread over more than a minute end the job, and one after the last set makes the exit status 70. A later set in order supersedes them. A new
file in an old set, as when it is compressed, means nothing. Saving them in the order of arrival was rejected, since a restore moves every higher
label aside.

**Test.** The script, `TestStepsThatBeginAgainAreNotCalledSaved`, `TestOldSetsMayBeCompressed` and the story "a label that goes down".

**Cost.** A script that rewrites old sets in place after its last one exits with 70. Such a rewrite is heard only in the pattern's fixed directory, on
the nodes of the job.
