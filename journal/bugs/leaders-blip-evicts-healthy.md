# A blip of the leader's rack evicted healthy nodes

Script: `test/privileged/stalls/leaders-blip-evicts-healthy.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The leader's rack of spares loses its uplink once, for 1.5 s. The job is ended for having "lost" its healthy nodes, and ranks move into the rack that flapped.

**Cause.** The leader gave up most sessions just before the voters gave up the leader, and the launcher believed its status.

**Fix.** When most nodes go down at once, the leader answers no command until they are back, or have had the time to reconnect.

**Cost.** The real loss of most nodes is told about 2 s later.
