# In an outage, diskless nodes give up durable copies with no look

Script: `test/privileged/copies/diskless-outage-drops-unlooked.sh`. The manual admits it, and a model showed it on the real programs. It is open.

**How it shows.** The store is away, and loses a file of a durable checkpoint. The job saves on, and the nodes give up that checkpoint's copies for memory. So it takes two faults of the store. It never costs a pin, one that a spacing names, or the checkpoint that a restore would take.

**What was tried.** On disks, [one copy now waits](outage-drops-unlooked.md) in the drain's room. A diskless node of 2.65 states has no such room: by the manual's own sums it holds the last checkpoint and the next.

Two changes to the collector's gate were built for diskless nodes, and undone.

| Change | This script | `diskless/store-down.sh` |
|---|---|---|
| No durable copy goes without its look. | Passed, since its nodes have room for a fifth state. | Failed. The second call after the restore was skipped, with 35 MiB left for a snapshot of 124 MiB. |
| A shortage first costs the second copies, and only the next one costs the last. | Still failed. | Passed. |

**Why it stays.** While the store is away, a run whose file was lost looks like one whose file was not. To keep the copies in both stops every save of such a job for the whole outage, which `diskless/store-down.sh` forbids. That would risk all the work of each outage, to guard an older checkpoint against a second fault.
