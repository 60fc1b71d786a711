# An old log cost the newest durable checkpoint

Script: `old-log-hides-finished-drain`. A model that tested the release found it in a recorded run under faults.

**How it shows.** The store's log is replaced by one that was copied while step 20 drained. The ranks had since heard that step 20 was durable, and its files are whole. `kedge recover` neither lists nor pins it.
The nodes have newer saves, and the agents delete step 20 as soon as they start. If the job moves to other nodes before another drain ends, it resumes from step 10. That breaks promises 4 and 11.

**Cause.** The old log names the directory as unfinished, so `salvage.wanted` leaves it to the agents. `adoptFinished` takes it in as a checkpoint that is only saved.
Retention then collects it, since it is neither among the last saved nor known to be durable.

Release 0.3.0 does the same. The script passes at commit 124a8169, before [the last fix for old logs](old-log-passes-over-saved.md), but only because the nodes' newer saves were then passed over.

**Fix.** If no leader answers, `kedge recover` lists and pins an unfinished directory that has its manifest and every bundle, unless the job has passed that checkpoint over.

**Test.** The script, which failed before.

**Cost.** If the agents died between a manifest and its log entry, `kedge recover` says that the log did not match, and leaves a pin, though no log was lost.

**Not changed.** A new leader still took such a drain in as only saved. That mattered if the agents accepted the old log with no `kedge recover`, and has [a fix of its own](old-log-accepted-hides-drain.md).
