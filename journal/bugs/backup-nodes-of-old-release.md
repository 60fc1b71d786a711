# After a backup was put back, records of release 0.3.0 still won

Script: `backup-nodes-of-old-release`. It is what [the first fix](backup-old-nodes.md) had left, and the README admitted it. A model that fixed the leader repeated it.

**How it showed.** A backup was put back after the upgrade, and the job made step 900 durable. On nodes that had last run 0.3.0, it then resumed from their step 25.

**Cause.** Records and notices of earlier releases have no nonce, and all of them were believed.

**Fix.** A claim that follows an earlier release's entry lists that entry's epoch with no nonce. A record that has none is believed only up to that epoch, since this log had no later one of such a release.
Their notices are judged by the IDs in them. `kedge recover` raises the mark for the manifests that it finds, and so does a return to 0.3.0 for a while.

**Tests.** The script, and `TestWhatAnEarlierReleaseLeftIsBelievedOnlyOfEpochsThatItLedInThisLog`. Two unit tests had put a record or a notice with no nonce into an epoch that this release had led.
One now has a log as 0.3.0 wrote it, and the other names its epoch. Their assertions are the same.

**Cost.** None. If 0.3.0 itself went on from a backup, nothing tells its two lines apart.
