# An old log undid a durable rollback

Script: `old-log-undoes-rollback`. The model that fixed [old-log-hides-rollback](old-log-hides-rollback.md) found it, by varying that script.

**How it showed.** The store's log was replaced by one that was copied during a rollback from step 30 to step 20, which was then reported durable. The agents started again in the same allocation, and the job resumed from step 30, against promise 4.
`kedge recover` made no difference. Release 0.3.0 passes the script.

**Cause.** A rollback that is found in the store takes effect, but one that is known only from a node's record is refuted if the log lacks its gap. When the leader had both in its first step, the record removed the mark that says "found in the store".
Nodes have kept such a record since [the fix for one domain](one-domain-keeps-no-records.md). In a new allocation, the leader had taken in the gap before any node connected.

**Fix.** A node's record leaves that mark on a rollback that has yet to take effect.

**Tests.** The script, and `TestARollbackThatTheLogLacksTakesEffectThoughANodeHasItsRecord`. Both failed before.

**Cost.** None is known.
