# Recover leaves abandoned checkpoints on the job's line

Script: `recover-keeps-abandoned`. A model that tested [the fix for an old log's last drain](old-log-hides-finished-drain.md) found it. That fix brought it.

**How it shows.** The rule keeps the last 3. The agents die between the manifest of a rollback from step 30 to step 20 and its log entry, and the operator runs `kedge recover`. No log was lost.
The job resumes from step 20, but step 30 is never listed as passed over. Once step 40 is durable, step 10 is deleted, which breaks promise 8. Restores, `--fall-back` and a VeloC restart still took the right checkpoint.
The script passes just before that fix. Release 0.3.0 deletes step 10 too.

**Cause.** `finishedUnlogged` took a rollback's manifest. `relist` adds its gap to the log, but does not set `PassedOver` on the entries that are already listed, and no leader does so for a gap that the log has.

**Fix.** `finishedUnlogged` leaves a rollback to the agents, as before.

**Test.** The script, which failed before.

**Cost.** With an old log, the agents could again drop a rollback that was reported durable. That was [old-log-hides-rollback](old-log-hides-rollback.md), which has since been fixed.
