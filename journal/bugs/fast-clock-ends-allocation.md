# A new leader with a fast clock ended the allocation

Script: `fast-clock-ends-allocation`. A model found it.

**How it showed.** The leader died during a drain of 20 s, and its successor's clock was five hours ahead. `kedge run` took a drain to last five hours, and stopped the job at once.

**Cause.** The successor subtracted the first leader's wall clock from its own.

**Fix.** All leaders of an epoch go by [one clock](../the-epochs-clock.md).

**Test.** The script, and `TestANewLeaderTimesADrainByTheEpochsClock`.

**Cost.** Eight bytes in each Raft packet. Events are dated by the clock of the epoch's first leader, even if that was the wrong one.
