# An old log hides a durable rollback

Script: `old-log-hides-rollback`. A model that tested [the fix for an unlogged rollback](recover-keeps-abandoned.md) found it.

The store's log is replaced by one that was copied during a rollback from step 30 to step 20, which was then reported durable. `kedge recover` does not list the rollback, since `finishedUnlogged` leaves it to the agents.
They have newer saves, pass step 30 over, and drop the rollback. If the job moves to other nodes before a drain ends, the restore is refused, against promise 4. The first step 20 is still listed as durable.
The code before [the fix for an old log's last drain](old-log-hides-finished-drain.md) does the same.

**Fix.** [The agents now keep and log any whole drain of an earlier epoch](old-log-accepted-hides-drain.md), and a rollback is one. `kedge recover` still leaves it to them, so only a leader passes over what a rollback abandons.

**Test.** The script, which failed before.

**Cost.** None of its own. Until agents have started, `kedge list` reads the old log and does not show the rollback.
