# sick-disk-two-racks

Scripts: `sick-disk-two-racks` and `restore-no-room`. The first was a known issue, which a model that tested the known issues
reproduced. A model that tested the node's data path found the second.

**How it showed.** On two racks, with the documented `--memory`, one hung disk stopped all saving until a whole drain had ended. If the job
crashed meanwhile, every restore failed with `KEDGE_ENOROOM`.

**Cause.** A node with neither disk nor memory for its own copy keeps that in the ranks' buffer, until it has handed it to one more domain.
With two racks there is none.

**Fix.** The leader names up to two neighbors, in the same domain, to a node whose disk is in trouble. Once the checkpoint is saved, the node
sends its bundle to one, if no partner is in a further domain. It drops its own copy only when the neighbor and the partner both list theirs, so
the bundle is in two domains throughout. A restore waits for that as in [restore-waits-for-own-disk](restore-waits-for-own-disk.md).

**Tests.** The scripts, and `TestANeighborStandsInForASickDisk`.

**Cost.** Such a bundle crosses the network twice, and takes room on the neighbor's disk. Orders have a new field.

**What is left.** On two racks, a sick node that is [alone in its rack](lone-sick-node.md) has nobody to hand its copy to.
The same holds if its neighbors' `--disk` has [no room to spare](hand-over-fills-neighbor.md).
