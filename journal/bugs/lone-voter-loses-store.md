# The only voter lost the store, and kept the lead

Script: `test/privileged/stalls/lone-voter-loses-store.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** In a job of two nodes, the leader loses its mount. Nothing becomes durable, though the other node has the store and every shard. One fault is enough, since there is one voter.

**Cause.** The lead was offered only to voters.

**Fix.** A leader that cannot renew its lease also asks three other members at a time. One that can gets a seat, and then the lead.

**Cost.** For a few seconds, a job of two nodes has two voters, and needs both.
