# The archive command failed for a month that it had

Script: `test/e2e/export/archive-fails-for-what-it-has.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** Once scratch had purged an old month, every `kedge archive --kept` ended with 7, though the archive had that month whole.

**Cause.** It wanted the source's manifest before it looked at the archive.

**Fix.** It asks the archive first.

**Cost.** None.
