# A checkpoint whose manifest was once slow stayed lost

Script: `test/privileged/store/slow-checkpoint-stays-lost.sh`. A model found it, in the fix of [slow-old-pin-called-lost](slow-old-pin-called-lost.md). No release had it.

**How it showed.** The manifest of an old checkpoint, which was neither a pin nor named by the rule, took 8 s to open during one short leg. Afterwards `kedge list` called it lost, and `kedge rollback` refused it, until `kedge verify` ran.

**Cause.** The claim's glance went into the store log as a loss. The last drain waited for the second read only of pins and of what the rule names, so the agents ended before it.

**Fix.** A drain that is waited for lasts until every second read has ended, and the log has what those found.

**The rule.** That still left the loss in the log if the agents were killed during the read. So a glance is now never logged as a loss. Its checkpoint is marked as unsearched, which no unread one was before, so no new state was needed. The second read finds it, or logs the loss. `TestOnlyTheSecondReadOfAManifestLogsItsLoss` shows that.

Never to log an unread manifest as lost would be simpler. But a log that lists a missing directory as sound is taken for one that does not match its store.

**What failed.** The first fix waited for the log only once the checkpoint's files had been looked at too. The script then failed in 1 run of 6. With the wait from the moment that it is found, it passed 14 of 14.
