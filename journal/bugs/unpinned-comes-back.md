# A deleted pin came back

**Found by** a model that tested large and long jobs.

**How it showed.** A node returned with the record of a pin that had been unpinned more than 1,024 unpins ago, and the checkpoint
was pinned again.

**Cause.** The list of unpins is bounded, and did not say what it had dropped.

**Fix.** The log keeps the highest ID that has left the list. At or below it, only the log's own pins count.

**Tests.** The script.

**Cost.** A new field.
