# required-never-gets-room

Script: `core/required-never-gets-room`. A model that tested the core under load and faults found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: hang. Rank: 2 (a power cut or other new epoch, after which one node stays away).
- Promise: P0, C17, O18, P7a (the reason given is wrong).
- For users: after the cluster restarts with one node missing, a job that passes `KEDGE_REQUIRED` never saves again, because its disks are full of garbage that Kedge will not delete.
- How it showed: the agents' own `--disk` size and a slow store; the power fails during a checkpoint, and an idle spare does not return. The job restores, and then every call waits for the attempt deadline (2 min by default) and is skipped as "deadline", blaming all the healthy nodes. The disks hold the two kept checkpoints, a collected one and an attempt that never committed.
- Cause: internal/control/coordinator/collect.go:79 `recordsMayBeAway` keeps all copies until the epoch saves or `outOfRoom` (line 84), which needs a skip with a `Shortage`. A required call waits for room instead (node/runs/rank.go:253; steer/steer.go:303 for a full partner), and `overdue`'s skip (skips.go:22) has no `Shortage`. So the escape never opens. The same holds for the copies of lost checkpoints (collect.go:38) and of missing pins. A fix for full-disk-deletes-pin must keep an escape, and make it work here.
- Fix: have a node report that an attempt waits for room (its own or a partner's), and count that in `outOfRoom` and in the skip's reason.
- Also seen by chance in a random run on 22 nodes, at the documented disk size, when only the five voters restarted and one node had died earlier.
