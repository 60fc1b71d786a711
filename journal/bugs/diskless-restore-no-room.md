# diskless-restore-no-room

Script: `core/diskless-restore-no-room`. A model that tested the core under load and faults found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: hang. Rank: 2 (a new epoch, after which a node stays away).
- Promise: P4a, P1a, O18, P0.
- For users: after the cluster re-forms with a node missing, a diskless job with the documented memory can never be restored, though its newest checkpoint is whole, because the memory is full of garbage that Kedge will not delete.
- How it showed: the agents' own `--memory` size, and a slow store. The job crashed during a checkpoint, and two idle voters died. Each node held two kept checkpoints, a collected one and an attempt that never committed. Four launches in a row failed with KEDGE_ENOROOM, "raise the agent's --memory", which would mean restarting diskless agents and so losing their copies. With the two voters back, the first launch restores.
- Cause: internal/control/coordinator/collect.go:79 `recordsMayBeAway` keeps every copy until the epoch saves or a checkpoint is skipped for room (`outOfRoom`, line 84). A restore that fails for room (node/restore/fill.go:64) opens neither way out. The same trap as required-never-gets-room; unlike datapath/restore-no-room, it needs no sick disk and never ends.
- Fix: count a restore that lacks memory in `outOfRoom`. Drop at once the copies of checkpoints that this epoch has itself collected, which are in no doubt. Let a restore unpack without a buffer of its own.
