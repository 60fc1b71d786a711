# An outage during a read-back was taken for damage

A model found it, when the history checker judged a [campaign](../campaigns-of-weeks.md).

**How it showed.** The whole store answered with I/O errors for a while, as a network file system does. A pin that was being read back was no longer listed as durable, the log said that none was, and all of its files were written again afterwards.

**Cause.** A read that failed in that way counted as damage if a node had a copy, without the look at the store log that other errors get.

**Fix.** Every error gets that look.

**Test.** `TestAnOutageOfTheWholeStoreIsNoDamage`.

**Cost.** A bad sector takes three more reads of the log to confirm.
