# Rows of racks

**Problem.** In five years, ARCHER2 reported one failed cabinet, and nine losses of 600 to 2,000 nodes. Kedge had one level of domain, and paired racks by a hash of their names. Of 64 racks, a row of 4 took both copies of something 9.8% of the time. The job then went back to the store.

**Choice: one cut through the tree.** If two copies differ at the widest level, they differ at every level below. So a tree of any depth reduces to one name for each rack, its *zone*. `placement.Cover` wants `--copies` racks and two zones, and the commit, the record, repair, surplus copies and the agent's hedges all ask it. Agents get each peer's zone from the leader, and know nothing of the tree.

A rack's zone is the widest domain around it that the job can outlive (`placement.Zones`). The root of Slurm's tree, a job in one row, a row that is down or slow, and a row that is too large are all the same case: too few nodes outside can take the copies. That domain then gives way to its parts, and the others stay as they are.

## What was decided, and why

| Question | Options | Choice |
|---|---|---|
| Is the domain's name the whole path? | The path, as first designed; or the rack's name, with the wider ones beside it | Beside it. With Slurm's tree, every name in the status and the metrics would have changed. Worse, a node with `--domain leaf1` and one with Slurm's `top/leaf1` would have become two racks. Nothing stored changes either. |
| Must every job that spans two rows pay for it? | Always; never beyond even rows; a bound | A bound. Slurm gives rows to everyone who has a tree, and may put 2 of 2,048 nodes under another switch. Each of those would take 1,024 shards. A node takes at most three shards more than with an even spread, so a row may have four fifths of the job. Shards that come to 1 GiB at most are no burden, and up to 64 of those are allowed. |
| What if the nodes lack the room? | Try, and fall back to the store as uneven racks do; or work it out first | First. A save through the store costs far more than a row is worth (see the prices below). The estimate takes disks to hold raw bytes, and memory to hold them as the last checkpoint compressed. Room counts as greater only once it has grown by an eighth, so the zones do not flap. |
| How large is the checkpoint between runs? | The ranks' sizes; or the newest record | The record. With no ranks, the state looks empty, any row looks bearable, and repair would have sent a whole checkpoint to two nodes. This was found by reading. |
| When are zones drawn? | With the partners, which is at most every 0.8 s at 8,192 nodes; or at once | At once, since a commit goes by them. It is arithmetic on racks, and runs no placement. |
| A third copy in a third row? | Wherever there are three; or only where they are even | Only where no row has more than a third of the nodes. Otherwise it goes to a third rack, a fixed distance along the ring, so each node gets one. |

## When the estimate is wrong

The first version drew zones from estimates alone, and a model that tested it stopped two jobs for good, which the same racks with no rows ran. In one, the second row was two spares with small disks. In the other, four pins that waited for the store filled the disks of a small row. Slurm's users get rows without asking, so that was a regression. We then thinned the links of a row that had only spares. Each save took 15 s, and 0.2 s with no rows, where hedges go round the slow racks.

So a zone now also gives way on evidence (`attempts/zones.go`), for 10 minutes and then ever longer. That alone did not rescue the pins: by the time that the small row refused a copy, it had no room for its own shards either. The estimate therefore counts pins and owed checkpoints too. It also leaves out a rack that cannot hold even one shard, since a new leader forgets the evidence, and would skip two calls again. The simulation then showed that skips in a backlog were taken for such evidence, so a node must now have refused a bundle with no earlier call open.

| Considered | Why not |
|---|---|
| A node that refuses one copy is no taker. | Diskless nodes refuse for a moment in most saves, until they hear of a drop. Rows would seldom hold. |
| One slow node's copies make its row give way. | Its own link may be to blame, and the row would lose its protection for nothing. It takes most of the row. |
| Giving way as soon as a save is four times slower | A stall of a few seconds would cost ten minutes of protection. It must also take five reconnect times, which is 10 s in a small job. A quarter of `--attempt-deadline` was tried first, and left saves of 16 s slow for good. The agents [must start afresh](bugs/slow-row-stops-saves.md) too. |
| Giving way when calls are skipped for a backlog | A job that merely calls too often would lose its rows. |

## Keeping racks paired

Planning by zones alone would give the largest bundle of one row to the lightest node of the other. With uneven shards, most racks of one row would then share a bundle with most of the other's, and any two dead racks would lose something. So a zone's incoming bundles are first cut into runs by their owners' racks. From `go test -v ./internal/control/placement -bench InRows`, for 64 racks of 32 (63 for three rows):

| Case | Pairs of racks that share a bundle, of 2,016 | Fullest node against the mean |
|---|---|---|
| No rows, for comparison | 32; 36 with a node gone | 1.00; 1.23 with shards of 10-70 GB in 63 racks |
| 2 or 16 rows | 32 | 1.00 |
| The same, with shards of 10-70 GB | 32 | 1.25 and 1.23 |
| 2 rows, with a node gone | 48 | 1.50 |
| 3 rows | 124 | 1.00 |

The 1.50 cannot be avoided: 1,023 nodes must hold 1,024 bundles. A spare in that row removes it. Three rows are the worst case, since each rack sends to both others. A plan for 8,192 nodes takes 12 ms.

## What it is worth

These are projections by `kedge plan`, with its defaults for 2,048 nodes and 76 days.

| Outages | 2 copies, any racks | 2 across rows | 3 copies |
|---|---|---|---|
| 16 racks every 200 days: runtime lost; newest checkpoints lost | 7.00%; 1.0 | 6.99%; 0.5 | 7.58%; 0.5 |
| 4 racks every 10 days | 7.50%; 1.5 | 7.49%; 0.5 | 8.13%; 0.5 |

The 0.5 that is left is the loss of the whole machine. Rows save little runtime, because such an outage also takes more nodes than there are spares, and the new allocation is the larger cost. They are nearly free, though, and a third copy is not. That is why rows give way rather than make saves slow.

## Reading the topology

Slurm's sources (`topology_tree.c`, `topology_block.c`) show that `SLURM_TOPOLOGY_ADDR` has one part for each level, empty where the node has no switch, and a range such as `s[1-4]` where it has several. A fat tree's leaves that share all spines so share one domain. With blocks, the variable names only the base block. The larger ones come from `BlockSizes` in the file, and are runs of blocks in the file's order. Without that line Slurm pairs blocks at every power of two, but that says nothing of the machine, so Kedge takes no wider domain from it.

A table with three columns and no header can be `host,rack,row`, `host,row,rack` or `host,slot,rack`. Taking slots for racks would put both copies in one rack. So the racks' column must either call itself so on every line, or be the second and nest in the others. A file that an earlier release read is read as before. Of 45 respellings of a table with a header, none was misread, and five were refused with the line named: a newline in a cell, a Markdown fence, an empty column, and two files with no rows. With no header, a table whose hosts are not first is refused.

## Tests

`TestACheckpointSurvivesARow` in the simulation loses a row at a save, loses or freezes a node in the midst of its repair, loses a second row, and goes on to the usual faults. 500 seeds pass. The scenarios `rows`, `rows-diskless` and `row-stays-down` do the like with real agents, and their checker takes a row for one domain. The planted bugs `rows-ignored` and `row-left-unrepaired` are caught. A third, which let a record stay in one row, was caught only at seed 182, and is left out for its time.

A model that tested this on real agents found that `B/r3` and `/B/r4` made two rows, and that a node whose whole domain was `row1` counted as outside `row1/rack2`'s row. Both lost the checkpoint with the row. Empty parts are now dropped, and a rack that has a wider domain's name is inside it.

One thing that reading found: a push kept the zone that its peer had when it began. If the zones changed during a save, the agent would have thought itself done while the leader waited. It now looks the peer up at each step.
