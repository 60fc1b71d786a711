# Restoring on another layout

A job could resume only on the ranks that saved it. The aim was any number of ranks and any decomposition, within 1.5x of a
restore of the same bytes from peers, with one read of the store, and with planning in seconds at 262,144 ranks.

## Who knows where a block is

Only a bundle's index says which rank has which cells. If every node read every index, 2,048 nodes would each read gigabytes.

| Option | Verdict |
|---|---|
| A list of blocks in the commit record | 262,144 entries for each decomposition, in every Raft entry and manifest. No. |
| A polynomial fingerprint, summed over nodes | It proves an exact tiling in constant space, but cannot tell an overlap from a tiling with land. It routes nothing. |
| One bounding box a node, with overlaps checked between agents | A new round in every save, and all-to-all under round-robin placement. |
| The leader sends the whole map to each node | Hundreds of megabytes from one process, again at each change of holders. |
| **Each node merges its blocks into boxes; the leader intersects boxes** | Chosen. |

Those were reasoned about; only the last was built. A node merges at the seal, and arrays that are divided alike share
one tiling. The leader checks the exact boxes for overlap with a bounding-volume tree, and skips that when a digest matches
the last record's. The record keeps at most 32 covering boxes for each bundle. At a restore, a node sends the boxes that it wants
and gets the few bundles that meet them. It reads those indexes and plans the rest itself.

`go test ./internal/format/atlas -bench Planning -benchtime 1x`, one run on a quiet 8-core EPYC VM: 2,048 x 128 ranks to
1,920 x 128, with 20 fields that share a decomposition. It times the functions, not a cluster.

| Placement | Node, each checkpoint | Leader, first and later commits | Leader, all routes | Node's plan | In the record |
|---|---|---|---|---|---|
| Blocks | 4 ms | 16 and 7 ms | 12 ms | 48 ms, 6 bundles | 22 kB |
| Round robin | 3 ms | 749 and 282 ms | 88 ms | 42 ms, 8 bundles | 649 kB |

Under round robin no two blocks of a node touch, so its report does hold a box for each rank until the commit. The record
never does. That 282 ms is spent in the leader's loop, and would go if reports carried the digest.

## Moving the cells

The agent gathers for all of its ranks at once, into the buffers that their snapshots will use, and each rank then copies the
patches that were filled. A chunk is 2 MiB of one rank's array, so a halo two cells wide touches every chunk of the
neighbour. Holders therefore verify the chunk, cut out what is wanted, and send that with a hash of its own.

`go test ./test/reshard -run '^$' -bench Speed -benchtime 1x` on the same VM, with all eight agents and the ranks on its 8 cores:
2 GiB with halos of 2, saved on 4 x 2 ranks and restored on four empty nodes. Medians of five, in ms. The builds also differ by
other work that went on meanwhile.

| Build | 4 x 2, the same layout | 3 x 2 | 4 x 3 | 2 x 4 | 8 x 1 |
|---|---|---|---|---|---|
| First version, two runs | 772, 730 | 926, 928 | 975, 939 | 1,085, 1,114 | 955, 1,091 |
| Ranks fault their pages in while they wait, two runs | 759, 719 | 907, 941 | 1,028, 984 | 1,360, 1,314 | 1,220, 1,182 |
| That, with whole chunks only | 745 | 1,072 | 1,168 | 1,459 | 1,506 |
| That, with parts from copies in memory only | 760 | 969 | 914 | 1,203 | 1,023 |
| The same without the early faults, which is kept; three runs | 649, 633, 660 | 849, 806, 800 | 850, 786, 853 | 942, 892, 951 | 971, 850, 900 |

Faulting early was a wrong guess. The rank's copy does follow the gathering, but the cores are already full during the
gathering, so nothing overlapped. The kept build takes 1.21 to 1.50 times as long as the same layout. What is left is flat in a profile: copies and hashes at the holders, which read a chunk once for each node
that wants a part. Over a real network the parts should matter more than here, where sending is only processor time.

## Reading the store once

When rows become columns, every node wants some of every chunk. With four nodes, the store was read 3.99 times over. A cache on
a relay node needs to know when its last reader has come. Instead the leader gives each wanted bundle to one node as an
ordinary repair fetch, and the others wait for it and then read from that node. `TestAColdRestoreReadsTheStoreOnce` holds this to 1%. If the
fetch fails or no node has room, readers go to the store themselves. The price is one write to a node's disk.

## Land, and the rule against loss

- A new block may have cells that no saved block had. Zeros would be wrong for a model that keeps land at 1e20, and an error would refuse
  the ordinary case of land. They keep what the program put there, and the restore's event, `kedge_uncovered` and a Python warning say so.
- The new layout may lack cells that were saved. Kedge cannot tell land from a mistake, so the first save pins its source. A
  whole array that no rank has is refused. Only the leader can see that, since ocean ranks never protect the ice.
- A region that is declared the same on every rank is summed in the checkpoint call, and the sum is part of its description.
  Unequal copies are then just contradictory descriptions. Finding them at the restore would be too late.
- A refusal is reported once, and then forgotten, so a program can mend its blocks. Reading the first version showed that it could bounce for ever between
  nodes that learn of it at different calls; a node now passes it on under another cause.

## Halos that no interior stands for
At first only interiors were read, on the view that a halo is a copy of a neighbour. Beyond the array's edge it is not: models keep
their walls' values there. A trial with Veros had velocities off by 72% after 100 steps, while `kedge_uncovered` said 0.

Giving each outside cell to the block with the nearest inside cell keeps the sources apart, so they could be copied in one pass. But that
misses halos over land, a neighbour with a wider halo, and a block that has not moved on a rank that gained another. Those need a choice among
overlapping boxes, so a node now reads the indexes once to choose, and again to copy. They are not kept between, since a transposed layout
touches every bundle. The atlas has each array's widest halo, so that the leader routes to a bundle whose halo alone is wanted.

A saved halo never fills a new block's interior. It may be stale, and the program is told of those cells instead.
