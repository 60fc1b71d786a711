# Running agents refused the log that `kedge recover` had rebuilt

Script: `recover-strands-running-agents`. A model that tested the operator's tools found it.

**How it showed.** The store lost its log under a running job. `kedge recover` succeeded, and the job saved nothing more until its agents were restarted.

**Cause.** The new log counts from 1. It fenced the leader, and agents refuse a log that has gone back, since that may be a backup or an empty mount point.

**Fix.** They follow it if its epoch is later than the one that they knew. A backup or an empty directory has no such epoch until `kedge recover` has been run on it.

**Test.** The script.

**Cost.** None.
