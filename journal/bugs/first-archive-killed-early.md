# A first archive command that was killed early left a trap

Script: `test/e2e/export/first-archive-killed-early.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** One kill left a place that was refused as a purge. Another left a new store, on which a job started from step 0.

**Cause.** The archive began as an ordinary new store, and only its second entry said otherwise.

**Fix.** Entry 0 names the source, and agents refuse a store that has no more than that. A place with nothing but an empty `log/` may become an archive, since a purge leaves other directories too.

**Cost.** None.
