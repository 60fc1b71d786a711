# A restore of very many tiles on another layout grew quadratically

A model found it. Tests: `TestPlansOfAFewTilesEachLookAtFewOthers` for the growth, and `test/e2e/restore/many-tiles.sh` for the cells. `test/measure/many-tiles.sh` times it.

**How it showed.** 262,144 tiles took 2 to 4 s to restore on another number of ranks, and a million took 55 to 72 s. With 720,000 on one node, healthy agents were called lost.

**Cause.** To bound its memory, a node plans 16,384 blocks at a time. Each plan fetched every index again, and parsed all of its regions twice. The node also parsed all wished blocks three times while it held the lock that its reports need.

**Fix.** A restore that needs several plans keeps a lookup of each bundle, as one that loads field by field already did. The lookup now takes about 20 bytes for a tile, and has a hull for every 32 in a row, so a plan parses only the tiles near its own. Wishes are parsed outside the node's lock.

On a quiet machine, three times in turn, 262,144 tiles took 5.3 to 6.0 s in 0.7.0, and now take 2.7 to 3.0. Dealt by columns, they went from 5.9-6.6 s to 3.5-4.3. In single runs on a busy machine, 65,536, 262,144 and 1,048,576 tiles now took 0.9, 3.9 and 17 s.

To sort the wished blocks by place would make each plan touch fewer hulls. But they would then leave the order in which they were saved, and each plan could read every chunk.

**Left.** Tiles that a program protects in a random order share no small hulls, so each plan still parses most of them. The lookups may take 40 MiB, and 64 bytes for each wished block. Bundles beyond that are read anew for each plan.
