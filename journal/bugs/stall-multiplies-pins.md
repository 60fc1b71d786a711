# One stall is counted for each drain that waits

Scripts: `stall-multiplies-pins.sh` and `stall-in-first-drain.sh`. A model that tested [a related fix](stall-multiplies-drain.md) found them.

**How it showed.** Drains took 6 s. After one stall of 40 s, with four pins waiting, a job was stopped at 49 s of its 300, and all was drained at 82 s. A stall in the first drain did the same
with four checkpoints that the rule was owed. No work is lost, but the rest of the allocation is.

**Cause.** `drainLead` allows each pin the time of the last drain, which has the stall in it. Owed checkpoints go by the shorter of the last two drains, but after the first there is only one.

**Why 0.4.0 left it.** A whole drain's time does not say whether the store stood still or has become slow. Letting pins go by the shorter of two drains would believe a slow store
a drain later, and pins that miss the deadline are lost, which is worse than an early stop. A fix needs the leader to report each drain's time without its stalls.

**Closed** in that way: the leader measures the stall, and the stop allows for it once. See [the last drain](../the-last-drain.md#stalls).

**The first script is gone.** It depended on the machine's speed, and failed at a load of 185. `TestAStallOfTheStoreDoesNotStopAJobEarly/pins` plays its figures on a clock of its own, and fails if pins go by the stalled drain's time.
`TestTheLeaderReportsAStallUntilItBecomesUsual` has the leader's half.

**The second script failed once in six runs,** on a busy machine. By its log, a write had timed out 5 s before the stall ended. The next try fills the socket's buffers, which counts as progress, so the stall was in two parts, and only the longer was left out of the rate. The drains that wait now go by a rate only once it rests on two advances besides the longest. That believes a slow store one status later. `TestTheEndOfAStallIsNotCountedForEveryWaitingDrain` plays such figures, and failed before. To leave out the two longest waits would also have delayed the stop for the drain itself, which `slow-after-outage-overruns` needs in time.
