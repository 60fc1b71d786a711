# A job that could save nothing ran on

Script: never-saved-runs-on. A model that tested the launcher found it.

**How it showed.** No set fitted in the staging directory. Each got a line in the log, and the job ran unprotected until it crashed.

**Cause.** Only a few objections counted towards ending the job.

**Fix.** All now count, but for Kedge's own skips and timeouts, which also restart the minute of patience, and for doubts, which end by themselves.
Sets that stay incomplete count once 16 have begun with no save.

**Test.** The script.

**Cost.** A staging directory that is full for three sets and a minute ends the job.
