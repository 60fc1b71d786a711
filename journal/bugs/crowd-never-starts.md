# A new allocation of 2,048 nodes never started

Script: `crowd-starts-with-few-requests`. A run on 128 machines found it.

**How it showed.** After all agents were killed, 2,048 new ones formed no cluster in 4.5 minutes. They logged "waiting for the store: context deadline exceeded".

**Cause.** Each read the log's newest entry several times, gave up after 10 s, and began again.

**Fix.** One agent reads the store for the rest, and a read that is moving is not given up: [a crowd at the store](../a-crowd-at-the-store.md).

**Tests.** The script, `TestMostOfACrowdNeverReadsTheLog` and `TestAReadRunsOutOnlyOnceItStandsStill`.
