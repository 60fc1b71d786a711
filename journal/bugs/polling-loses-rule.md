# polling-loses-rule

Script: `core/polling-loses-rule`. A model that tested the core under load and faults found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: loss. Rank: 1 (plain use, no fault).
- Promise: P8a, O3.
- For users: a job that asks after its checkpoints whether they are durable keeps the steps that a rule such as `1000steps:5` names out of a busy store, and Kedge then deletes them.
- How it showed: rule `2,100steps:20`. The job calls `kedge_wait(KEDGE_DURABLE, 0)` after its saves. The store took about 120 checkpoints, ten for each that the rule names, but steps 100 to 400 were deleted, with no event, and `drain --wait` exited with 0. Without the call, the same store kept all twelve.
- Cause: as in polling-starves-pins. internal/control/coordinator/drain.go:39-51 always prefers `urgentDrain`, so no owed checkpoint gets a turn, and catalog/retain.go:93 collects those past `MaxOwed`. operate.md excuses that only when "the store is slow".
- Fix: keep the turns (`Drain.PinTurn`) between urgent drains too, and log an event when the rule loses a checkpoint.
