# A watched job's work at risk was counted from the commit

Script: `test/e2e/watch/watched-risk-too-low.sh`. A model found it in 0.7.0, on the real programs, in plain use.

**How it showed.** The status said "113ms of work" when a failure would have undone 20 s. The metric and "taken ... ago" were as far off.

**Cause.** They went by the checkpoint's call, which comes up to two intervals after its set.

**Fix.** The timesheet already knew that lag. The summary of the status, and the line about a resume, now take it off.

**Cost.** Every kept checkpoint is given the newest one's lag, so an older one is off if the intervals differ. `kedge list` still shows the time of the save.
