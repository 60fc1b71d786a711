# The timeline drew deleted checkpoints as durable

Script: `test/privileged/store/timeline-shows-deleted-as-kept.sh`. A model found it in 0.5.0, in a browser.

**How it showed.** After a reset, "all kept" showed five durable checkpoints.

**Cause.** The chart drew events only. "All kept" had meant the events that are kept.

**Fix.** The view has the present state of each checkpoint. Those that are deleted or passed over are grey, and the menu has both "all" and "only those kept".

**Test.** The script, which loads the page in Chromium, and fails on 0.5.0.

**Cost.** A few bytes for each checkpoint in each refresh.

**Elsewhere.** A rollback's empty bar is gone from the drain times. With all agents dead, the page no longer says that the leader may yet finish.
