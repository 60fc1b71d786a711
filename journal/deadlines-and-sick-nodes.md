# Deadlines that follow progress, and the node to blame

## Problem
Every test had small states, so fixed waits that are too short for 40 GB a node went unseen. They were found by reading each
comparison with a clock in the leader and the launcher, against a save of 200 s and a drain or a cold restore of 2,000 s.

| Wait | It ended after | What that cost |
|---|---|---|
| A restore has the store and the network to itself | 2 minutes | Drains and repairs took them back from a cold restore. |
| `drain` waits for the last save | 2 minutes | It answered with the checkpoint before. |
| A script's next run waits for the last one's first save | 10 s | That save was fenced. |
| A probe waits for a save through the store | `--restore-wait` | It restored an older one. |
| `verify` waits for mending | 2 minutes | It called mended copies damaged. |
| `kedge run` waits for the last save, or for a rollback behind a pin's drain | `--node-wait` | It gave up. |
| A job that was told to stop waits for its drain | `--stop-wait` | It was killed in `kedge_wait`. |

Each now counts from the last byte that moved. Work that falls back and is done again does not count, or a copy that fails halfway
would be waited for without end. After a crash, the wait for the old run's checkpoint is still bounded by the work that it would save.

## Hangs
Any drain used to excuse silence, and a store slower than the job always drains. Asking whether a rank waits for a durable
checkpoint was not enough: that mark stays after a wait times out, and ranks also wait for saves and for room. Nodes now say whether a rank
is inside such a call. That excuses silence only if every rank has made the open calls, since otherwise it waits for the hung one.

## Which node costs the checkpoints
A node was replaced after three commits in a row that it delayed by over 5 s. One that takes 3 s, in a job that calls every 2 s, costs
every second checkpoint and was never counted. The node named in the skip is no guide: while a call is open, any node can run out of buffers first.
So a skip is counted against whoever holds the open call up, with a margin of 1 s. With no call open, it is counted against the node that
skipped, if no other did. Times are weighed by each node's bytes, since a spare would be no quicker with the same ranks.
