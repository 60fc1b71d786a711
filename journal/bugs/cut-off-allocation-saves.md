# Nodes that woke after their successor had ended confirmed saves

Script: `test/privileged/copies/cut-off-allocation-saves.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Old nodes without the store wake after their successor has ended. Their run is told of three saves, with IDs below a durable one.

**Cause.** Most nodes stand in for a store that is away, and only a running successor tells them that they are replaced.

**Fix.** A node whose process has stood still for longer than a lease confirms no commit until it has read the store. The first version confirmed nothing at all, and `cut-off-rank-restores` showed that a restore then hung where it used to be refused. It notices that from the gaps between heartbeats and its own glances, so it needs no timer. Nodes that run on while cut off from both the store and their successor see just what they would in an outage, in which saves must go on. That limit stays.

**Cost.** A job that is suspended during an outage saves nothing until the store is back.
