# A deleted pin came back

**Found by** a model that tested large and long jobs.

**How it showed.** A node returned with the record of a pin that had been unpinned more than 1,024 unpins ago, and the checkpoint
was pinned again.

**Cause.** The list of unpins is bounded, and did not say what it had dropped.

**Fix.** The log keeps the highest ID that has left the list. At or below it, only the log's own pins count.

**Tests.** The script, and `TestAnOldRecordDoesNotUndoAnUnpinThatTheLogHasForgotten`.

The script did not end in 480 s for an ordinary user on a busy host. Kedge was not at fault. With 103 pins it makes 12,311 calls of fsync, and so about 120,000 with all 1,030, where the sandbox that makes those cheap needs root. It is now among the privileged scripts, unchanged, and `make test` has the unit test. The same as a story took 24 s.

**Cost.** A new field.
