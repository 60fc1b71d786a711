# `kedge verify` took a log entry's copy for damaged while it was written

Script: `verify-races-log-copy`. A model that tested the core found it.

**How it showed.** About one `kedge verify --store-only` in a few hundred exited with 7 on the healthy store of a running job.

**Cause.** A missing copy was excused only if a second look found it missing too, and the leader could write it between the two.

**Fix.** A copy that is there at the second look is read again, and reported only if it is still bad.

**Tests.** `TestACopyThatTheLeaderWritesMeanwhileIsNoDamage`, and the script, which can pass by luck.

**Cost.** None.
