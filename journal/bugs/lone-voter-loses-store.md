# lone-voter-loses-store

Script: `test/privileged/stalls/lone-voter-loses-store.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** In a job of two nodes, the leader loses its mount. Nothing becomes durable, though the other node has the store and every shard. One fault is enough, since there is one voter.

**Cause,** by the finder's reading. control/cluster/handover.go:31 offers the lead only to other voters.

**Fix.** None has been tried yet, and the script is expected to fail.
