# Keepers in one row got a job that was to outlive a row

Tests: `test/e2e/launch/keepers-in-one-row.sh`, and `TestKeepersOutliveARow` in the simulation. A model found it in release 0.7.0.

**How it showed.** A job in two rows left its last checkpoint and a pin to keepers in two racks of one row. The loss of that row took both.

**Cause.** A bid was judged by racks alone, and the keepers' epoch drew its zones from the keepers alone.

**Fix.** The cession carries the job's zoning into the store log, and the bid, the gathering and the release all go by it. A list of zones by rack, as for shrinking, would not do, since keepers stand in racks and rows that the job has never had. So the zoning names the domains that were too wide for the job, and the depth of its widest zone, and `placement.PlaceIn` places any node by those. Donors now also stay while a node's heartbeat is overdue, as the nodes of a shrinking allocation do. A remembered set-up had the same mistake, and is now in two domains only by a `placement.Cover`.

**Cost.** Keepers that a scheduler packs into one row are refused, and the job then drains by itself. If the keepers of the second row are lost while they gather, the large job stays until the store has all.
