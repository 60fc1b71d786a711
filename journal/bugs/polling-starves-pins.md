# polling-starves-pins

Script: `core/polling-starves-pins`. A model that tested the core under load and faults found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: promise. Rank: 3 (but see polling-loses-rule, the loss that has the same cause).
- Promise: P13 and B5; architecture.md, step 6: the drain takes "turns with pinned ones".
- For users: while a job asks after each checkpoint whether it is durable, its pins are never drained, so they stay only on the nodes, fill their disks, and are lost if the allocation is cancelled.
- How it showed: no fault; the job checkpoints faster than the store drains, and calls `kedge_wait(KEDGE_DURABLE, 0)` after each save. Eight later checkpoints became durable, and the pin of step 2 did not. Without the call it is drained second.
- Cause: internal/control/coordinator/drain.go:39-51. `urgentDrain` always goes before `NextDrain`, which alone gives pins and owed checkpoints a turn. A wait that timed out leaves `durableSeq` set (node/runs/rank.go, `Wait`), so something is always urgent.
- Fix: when `Drain.PinTurn` is set and a pin or owed checkpoint waits, give it the turn after a final drain, at least unless a rank is blocked in the wait or the run is stopping.
