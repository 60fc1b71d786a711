# One clock for all leaders of an epoch

**The problem.** The catalog has wall times: when a drain and a run began, when a node went down, and every event's. A new leader subtracted them from its own clock. With clocks five hours apart, [a drain of 20 s seemed to take five hours](bugs/fast-clock-ends-allocation.md). A search found about fifteen such subtractions, in the drain's rate, the advised interval, the wait for a run's last checkpoint, the verdicts on dead nodes and the ages in the status. Three others had each been given a remedy of their own.

**The options.**

- A new leader could time the drain from its own start. That mends two of the fifteen, and makes the drain seem short, which is the dangerous side for a deadline.
- It could take its offset from the time at which it applied the last dated entry. But a voter that has just replayed the log, or has been paused, would find an offset between clocks that agree.
- Each Raft packet could carry the epoch's time. A voter cannot be seated without fresh packets.

**The choice** is the third. The founder's wall clock starts the epoch's, and each voter runs it on by its monotonic clock. It keeps the reading that is furthest ahead, so a packet that was held up changes nothing. A new leader whose host is a second or more off shifts every time that its coordinator is given. No rule of the leader's has to know of it, and none that is written later can get it wrong.

**What it leaves.** Times still cross from one epoch to the next by the wall clock, for retention and for the ages that people see. A clock that is set while its host leads is not corrected.
