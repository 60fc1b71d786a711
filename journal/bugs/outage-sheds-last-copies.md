# A store's outage undid what the leader knew of the nodes' room

Scripts: `outage-sheds-last-copies` and `store-blips-stop-saving`. A model that tested [the fixes for room](room-is-never-made.md) found them. No release had the second.

**How it showed.** Racks of nine nodes and one saved through the store. During an outage the nodes gave up every copy, and a relaunch could not restore. And if the store refused one write between any two calls, nothing was ever saved.

**Cause.** Any error of the store made the run try two domains again, for good. The small rack refused, and copies of what "the store has" were given up, though it was down. After the outage it took a skip or two to find the shortage again.

**Fix.** While the store fails, the nodes keep the checkpoint that a restore would take. The try ends with the outage, unless it has committed a checkpoint.

**Tests.** The scripts.

**Cost.** Nodes that have no room beside their newest checkpoint save nothing during an outage.
