# After a change of leader, the stop for a deadline went by an earlier, faster drain

Script: `new-leader-forgets-slow-drain`. A model that tested the latest fixes found it.

**How it showed.** The job's first drain was quick, and its second took over 40 s. The leader died during the second. Once that had ended, `kedge run` went back to the first drain's time, and stopped the job too late for its deadline.

**Promise.** "Kedge stops the job early enough for the last drain" (run.md).

**Cause.** Since [the fix for a rollback's time](rollback-shortens-deadline-lead.md), a drain had no time unless one leader saw all of its bundles written. The status then gave the time of the drain before.

**Fix.** A whole drain takes at least as long as one with a head start. So such a drain has a time if that is longer than the last figure.

**Tests.** The script, and `TestASlowDrainThatBeganUnderAnotherLeaderRaisesTheMeasure`. Both failed before.

**Cost.** A rollback that waits for the store for longer than the last drain took counts as a drain of that length, until the next one ends.
