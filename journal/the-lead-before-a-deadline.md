# The lead before a deadline

`kedge run` must advise a job to stop while there is time for all that is left to do. [The last drain](the-last-drain.md) settled how a drain is timed. Two other parts had been left to a fixed margin of two minutes, which held only because the tests' saves take milliseconds.

| Part | Allowed | At 2,048 nodes of 40 GB |
|---|---|---|
| Hearing the advice | The job's longest step, up to `--stop-wait` | up to 5 minutes |
| The saves that are open, the last one, and the job's end | Half of the margin and 1.5 saves for each, or the margin if that is more | 2 minutes |
| The last checkpoint's drain | 1.5 drains, and half of the margin | 51 minutes |
| Each pin, and each checkpoint that the rule is owed | 1.5 drains without their stall | 50 minutes each |
| With keepers standing by, in place of the last two | 1.5 times their gathering | minutes |

## What is the time of a save?

| Measure | Verdict |
|---|---|
| From the call to "saved", which the events have | Rejected. In one domain it is a whole drain, and in a backlog it includes the saves before, so either would count twice. A required call that waits for room would add half an hour. |
| The age of the oldest open call | Rejected. A frozen node would stop the job, though its call is about to be skipped. |
| The slowest node's time at work on its last save, or on the one in hand up to its last byte | Chosen. The leader already had it, to find nodes that crawl. A call that has waited for a drain is left out. |

One slow save counts at once, where the leader's own waits take the quicker of two. A wrong guess here stops the job a few saves early, and the other mistake loses its last checkpoint.

## A drain beside the job's own work

The first [campaigns](campaigns-of-weeks.md) stopped over four of their 12 hours before the deadline. A drain beside a read-back or a verify takes twice as long, and one whose streams a failure has ended takes longer still. The last drain has the store to itself, but the stop allowed that time for it and for each pin.

| Rule | Verdict |
|---|---|
| Scale the time by the drain's share of the job's traffic | Not enough. If reads cost writes nothing, as under `--drain-rate`, that halves a true time, and the deadline is missed. |
| Believe only undisturbed drains | Not enough. A verify of everything lasts for hours, in which the store may slow down. |
| The longer of those two, and never more than was measured | Chosen. A tenth of a drain with no reads beside it will do for the second. |
| Count only the bytes that are read back | Tried first. Restores and caches read the store too, so the nodes' own counts are used. |

Bytes that were written in vain are taken out too, unless the store has failed. An allocation that never sees the store to itself still allows for the shared time.

## A state that has grown

The time of a drain is scaled by the size of the newest checkpoint over that of the measured one. A first checkpoint of a few bytes drains in the time of its syncs, and scaling that would stop the job at once. So the scaled time is capped at a tenth of the allocation, which is what a job gets that has measured nothing. The larger drain replaces the guess once a tenth of it is done. A state that has shrunk gets no discount.
