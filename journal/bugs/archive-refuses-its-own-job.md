# An archive refused its own job

Script: `test/e2e/export/archive-refuses-its-own-job.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** A branch was archived before its job's first start. From that start on, the same command was refused for ever.

**Cause.** The source was known by the place in its log, which is empty until agents have run.

**Fix.** It is known by its real place, and by `identity.pem` if a rebuilt log lacks the identity. An archive of release 0.7.0 accepts the old name once, unless the source is plainly a copy: see `test/upgrade/store/archive-of-last-release-is-added-to.sh`.

**Cost.** The store must always be reached by the same mount point.
