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
| Does it outlast its agent? | | Yes, under its own suffix, or a power cut would end it just when it is wanted. |

## What went wrong on the way

- The first eviction loop asked again after each file whether there was room. But an evicted file still takes its room until it is written over, so the loop emptied the cache. The test of which bundle goes last caught that.
- A pool with no ranks gives back its idle pages after a while. That is exactly the time between a fault and the relaunch, so the cache is now spared there.
- A test deleted the cache's file and expected a read of the store. The rank got all its bytes from memory: the buffer of its last save still had them, and they verified.
