# rollback-fills-disks

Script: `core/rollback-fills-disks`. A model that tested the core under load and faults found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: hang. Rank: 1 (plain use, no fault), with `--keep` of 4 or more.
- Promise: O18, O4, B1.
- For users: after a rollback, a job with `--keep 4` and the disk that the agent asks for saves two checkpoints and then skips every other one for good.
- How it showed: the four abandoned checkpoints, all durable, stay on the nodes "until the job has gone on". Two new ones fill the cap of keep + 2. Only three count, so none is ever released. The advice, "checkpoint less often", cannot help, and no command deletes them. (operate.md's "allow twice the space" reads as being about the store; the agent's own check and install.md do not allow for it.)
- Cause: internal/control/catalog/retain.go:88 and :99. A passed-over checkpoint is `lastSaved` until `--keep` others count, and that keeps its nodes' copies although it is durable. coordinator/collect.go:38 frees only lost ones when out of room. By reading, `--keep 3` sticks too if the rollback's source is on the nodes.
- Fix: keep no nodes' copies of a passed-over checkpoint that is secure in the store. When out of room, release the oldest passed-over one that is not pinned, and say so.
