# A blip of the leader's rack cost healthy nodes their ranks

Script: `test/privileged/stalls/leaders-blip-evicts-healthy.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The leader's rack of spares loses its uplink once, for 1.5 s. The job is ended for having "lost" its healthy nodes, and ranks move into the rack that flapped.

**Cause.** The leader's patience ends just before the voters', so it commits that all others are down. The launcher believed that after 300 ms.

**Fix.** When nodes of three domains go down within a second while the job runs, the launcher gives nodes 9 s to return (`justScattered`). It was first tried in the leader, which withheld its status for 2 s. That failed in two runs of five, since nodes took over 4 s to return. A threshold of "most nodes" failed too.

**Cost.** A job that really loses nodes of three racks at once, and hangs, is ended 9 s later.
