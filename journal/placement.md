# Choosing partners

**Problem.** Random partners lose a shard 40% of the time when two racks of 64 die, and paired racks 1.6%. But racks are
odd in number, unequal and shrinking, and a node that holds two nodes' copies runs out of room first.

**Choice.** Three steps.
1. Match racks upwards through a trie of their names' hashes. Pairing neighbours in a sorted list would shift every
   later pair when one rack goes.
2. A match that cannot give each node at most one bundle, or has 25% more bytes a node than the cluster, takes in the
   next match. A rack of 31 beside one of 32 so becomes a group of four, and nobody holds two.
3. Inside a group, share bundles among racks, then give the largest to the lightest node of each rack.

Figures from `go test -v ./internal/placement -bench .`, on a shared 32-core AMD EPYC VM, load average 3:

| Case | Result |
|---|---|
| Pairs of dead racks that lose a shard, 64 racks of 32 | 32 of 2,016 (1.6%) |
| 63 racks; 64 racks with one node gone | 33 of 1,953; 36 of 2,016 |
| Fullest node against the mean, nodes of 10-70 GB: 2, 3, 63 racks; 100 racks of one | 1.10, 1.09, 1.23; 1.38 |
| First partners that move, of 2,048, after losing a node; a rack | 126; 175 |
| 10,016 nodes in racks of 32 | 11 ms |
| One rack of 6,000 and 4,000 racks of one | 74 ms |

With equal nodes, a property test finds the fullest node at the least possible load for every shape drawn.

**Tried.**
- Judging balance inside the trie. An unequal pair then climbed on and took single racks from other matches: one lost
  node moved 205 partners. Matching first gives 126. Keeping the pair would move fewer still, but doubles one node's copies.
- One rule for sharing among racks. Serving first the rack with the fewest chances left is exact for equal nodes, but
  left 1.54 times the mean on one of 100 uneven single-node racks. Serving the roomiest first gives 1.38. Both are
  cheap, so both run, and the lower peak wins.

**Hedges.** The first is in a further rack, since a partner is often slow because its rack is. The last is the partner's
neighbour, which keeps the pairing.
