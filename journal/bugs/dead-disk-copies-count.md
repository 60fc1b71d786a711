# dead-disk-copies-count

Script: `core/dead-disk-copies-count`. A model that tested the core under load and faults found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: loss. Rank: 2 (a dead disk, and much later one node).
- Promise: P1a, S16, S6, O2.
- For users: when a node's disk dies but the node stays up, the copies that were on it still count as good, so nothing is repaired, and a pin that waits for the store is lost with the next node.
- How it showed: ext4 under one agent was shut down, so every open gave EIO. The job saved on, and status said "1 disk out of use". After 20 s the pin had one readable copy, yet `kedge list` showed nothing short of copies. The other holder died, and the pin was lost. If the first node dies with its disk, repair takes seconds and the pin survives. The same holds for owed checkpoints, and for the newest one once the job has stopped saving.
- Cause: internal/node/holdings/set.go:102 reports every file as `Synced` whatever `Disk.Trouble` says. upkeep.go:40 (`reportMissing`) notices only ENOENT. The leader's `redundant` (coordinator/copies.go:118) and `surplus` (surplus.go:31) ignore `diskTrouble`. Only a read finds out, and a pin that waits its turn is not read.
- Fix: once a disk fails, or has stalled for long, probe each of its files, and report those that cannot be read as damaged. Or have `redundant` leave out files on a disk in lasting trouble, without dropping them.
