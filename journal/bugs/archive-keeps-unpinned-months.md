# An archive kept unpinned months

Script: `test/e2e/export/archive-keeps-unpinned-months.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** An unpin of an abandoned month deleted nothing, then or later.

**Cause.** The rule keeps such a checkpoint until the job has gone on, which never happens in an archive, and only an unpin ever collected there.

**Fix.** In an archive an unpin deletes a checkpoint that was passed over, and each `kedge archive` that changes something collects what was unpinned while it was the newest.

**Cost.** None.
