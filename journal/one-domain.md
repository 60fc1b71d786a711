# The store as the second domain

An allocation under one switch skipped every checkpoint. Now a checkpoint there is saved once it is durable.

## Two ways to get there

**Call it saved inside the leader, and hold the news back until it is durable.** This looked smaller, since drains and retention
would not change. But the first save names the job in the store log. A laptop closed during its first drain would come
back to "the job has saved, but cannot be restored". The nodes' copies of the record would also let a later epoch report it as saved.

**Drain it before it is saved (chosen).** The commit needs only the owners' copies, and no node gets its record. The manifest's
entry saves it, so one store log entry has the job's name, the pin and the checkpoint. Ranks hear when that entry is written.
If the cluster ends first, nothing is left to explain.

One goes at a time. Later calls wait as open attempts, and one with a later call ready behind it is skipped, unless it is pinned
or required. Otherwise the store would fall up to eight checkpoints behind. Nothing is copied between nodes of the one domain:
such a copy could not be called saved.

## Changing between one domain and two

| What happens | What the leader does |
|---|---|
| The second domain dies between a commit and its record | Sends that commit through the store. Saves go in order, so it would block all others. |
| The second domain's disks are too full for the record | The same, after 4 s. This wait used to have no end. |
| The record is kept after all | Saves it as usual, and ends the detour. The first version did not, and would have hidden a checkpoint already reported while the store log lagged. |
| A second domain arrives, and saves a later call first | Takes the lone commit back as a skip, unless it is a pin. |
| The only copy dies before the drain ends | Takes it back as a skip. |

One seed in eight of the simulation now has a single rack, and the others drop to one by their faults. It checks that a commit
without two domains is never saved by its record, nor reported before it is durable.
