# A cache of the newest durable checkpoint

## The problem

After the loss of both holders of one bundle, all 64 nodes of a test read the store, though 56 were well. At 2,048 nodes that is 17 minutes. The nodes had dropped the durable checkpoint with their disks nearly empty, since a drain takes about seven intervals, and only the last two saved stay.

## The design

A dropped file was already renamed and kept to be written over, and counted as free room meanwhile. The cache is such a file that keeps its index, and is written over last. So the rules hold by construction:

| Rule | Why it holds |
|---|---|
| It passes the one gate when it did before. | The order to drop is the same. The leader adds only the name of one call, the same for all nodes. |
| It causes no skip. | Its bytes are not in `used`, which is all that a reservation looks at. |
| It counts as no copy. | It is no holding. The leader has it in `copies.Caches`, which only sources and the plan ask. |
| It adds no writes. | It costs one more rename for each file. |
| It gives no wrong byte. | The record's root must match its index, and each chunk its hash. So a rollback, a reset, a reused ID or another job's file needs no rule. |
| It loses no checkpoint. | What a cache answers is kept out of a reader's verdict, and nobody is blamed for it. |

On a diskless node the same trick works with idle pages. A dropped copy's segments count as idle, and whatever takes or gives back idle pages takes them last.

## Options

| Question | Options | Choice |
|---|---|---|
| What is it to the leader? | A holding that is marked dispensable, or no holding. | None. As a holding it would have entered every rule of `collect`, and room would have been freed only after a refusal and a round trip. That was weighed by reading. |
| Whose bundles? | The node's own, or its partner's too. | Both, and the partner's goes first. They cost nothing more, and the store then gives only the bundles of which both holders are gone. |
| Who may read it? | Its node, or any. | Any. Ranks that shift at a relaunch, and a job on fewer nodes, would otherwise miss it. Nodes report the IDs, at 8 bytes each. |
| What goes first when room is short? | The cache, or the files that wait to be written over. | The cache, which becomes such a file. A save then does what it would have done with no cache. |
| May it mend the store? | | Yes. A model that tested it saw `kedge verify` call a checkpoint lost while two nodes cached it. A cacher now writes the bad file again, and only that write makes the checkpoint whole. |
| Does it outlast its agent? | | Yes, under its own suffix, or a power cut would end it just when it is wanted. |

## What went wrong on the way

- The first eviction loop asked again after each file whether there was room. But an evicted file still takes its room until it is written over, so the loop emptied the cache. The test of which bundle goes last caught that.
- A pool with no ranks gives back its idle pages after a while. That is exactly the time between a fault and the relaunch, so the cache is now spared there.
- A test deleted the cache's file and expected a read of the store. The rank got all its bytes from memory: the buffer of its last save still had them, and they verified.
- The planted bug `memory-goes-unlooked` was then missed. Only seed 169 of the first 300 had caught it, and the new orders shifted every seed's course, so that the first is now 468. A story that catches it every time has taken the simulation's place for that plant.

## Measured

`test/measure/lost-racks.sh` gives each rank 1 MiB of noise, and a store that takes about 10 s over a whole checkpoint. It strikes halfway through a drain, at nodes that are each other's partners, and spares the voters. The releases ran in turns, on 32 cores with a load of 30 to 130 from other work, so the times are rough. The store's rate sets most of them. Each cell has three runs, and no rank got a wrong byte.

| The loss | Release | From the store, % | Steps redone | To resume, s |
|---|---|---|---|---|
| 8 of 64, with their disks | 0.6.0 | 100, 100, 100 | 37, 33, 36 | 11.7, 11.7, 11.2 |
| | now | 9.4, 4.7, 4.7 | 35, 37, 32 | 2.9, 3.0, 2.3 |
| 8 of 24, with their disks | 0.6.0 | 100, 100, 100 | 38, 36, 45 | 11.8, 11.8, 11.8 |
| | now | 12.5, 12.5, 4.2 | 48, 45, 45 | 2.8, 3.1, 2.3 |
| The same, and another during the restore | 0.6.0 | 102, 102, 102 | 45, 36, 43 | 12.4, 12.3, 12.3 |
| | now | 14.1, 13.8, 19.4 | 37, 44, 44 | 4.5, 4.2, 5.2 |
| 8 of 24 diskless nodes, one run | 0.6.0 | 100 | 48 | 12.5 |
| | now | 33.3 | 45 | 5.5 |

The worst of the further runs that were made read 12.5% at 64 nodes, and 24.2% with the second loss. The share is under the lost nodes' own, since a partner's cache serves wherever only one holder is gone. Diskless nodes keep one copy of what they drain, so they read exactly the lost third. The cache does nothing for the work that is redone, which is the drain's lag. [Nodes that come back](newer-checkpoints-that-come-back.md) do.
