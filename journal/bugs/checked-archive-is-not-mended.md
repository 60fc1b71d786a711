# Damage that a check had found in an archive was not mended

Script: `test/e2e/export/checked-archive-is-not-mended.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** After `kedge verify --store-only` had found a bad byte, `kedge archive` exited with 0 and mended nothing.

**Cause.** The command skips what the archive's log calls sound, and `--store-only` never wrote to a log, since agents might be running. Nothing mended a copy of the newest log entry.

**Fix.** An archive has no agents, so every `kedge verify` of one logs what it finds, and so does a copy from it that meets damage. One who may not write there is told that the owner must verify. Each `kedge archive` mends the newest entry. Reading everything again in each run was ruled out: a nightly job would read a whole campaign.

**Cost.** `kedge verify --store-only` writes to a damaged archive.
