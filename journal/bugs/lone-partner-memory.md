# The partner of many nodes went past its memory bound

Script: `lone-partner-memory`. A model that tested the core under load and faults found it.

**How it showed.** An idle node was the partner of 32, on a slow network. Its agent took 544 MiB, where promise 7 allows 384.

**Cause.** Each sender could be filling eight chunks' scratch at once. The bound for the whole disk counted only writes that had begun.

**Fix.** Senders together may be filling 32, or as many as one large bundle may. Another 64 are only for senders that have none, so a few that have stopped cannot starve the rest. The agent now takes about 160 MiB.

**Test.** The script.

**Cost.** Beyond four senders, each has fewer chunks in flight. That was not timed.
