# A member kept a node that had come back, as well as its spare

Script: `test/privileged/ensemble/member-keeps-returned-node.sh`. A model found it by following a lead, on the real programs.

**How it showed.** A node of one member restarts, and the only spare takes its place. Another member then loses a node, and stops with 75, though the first has a node with no ranks. Nothing is lost.

**Cause.** A claim lasted until its member left. The node's agent was started again, and it took copies and votes for that member.

**Two ideas that were dropped** both went by whether the node is up:

- To give the node up once it is back would take a holder and a voter from a cluster of two or three. The leader has no way to retire a node, so that would count as a second loss.
- To give it up while it is down would let another member's agent start on a disk that may have the only copy of an older checkpoint.

**Fix.** The member does not start a replaced node's agent again unless it needs it, so to the leader the node stays down. It gives the claim back once the leader has forgotten the node and every kept checkpoint has all its copies. `supervisor/surplus.go` has the rule, and the ensemble's log has a new entry, `return`. The node is then claimed last, since nobody knows whether it is up.

The first draft called the node back only for a checkpoint that is lost or out of reach. Going through what else a returning node used to mend added three cases: another node of the ranks is down, the member is left in one domain, and repair has not made up for its copies in 5 minutes. The node is also called back whenever the leader or the store is in doubt.

**Cost.** The node is of no use to anybody for twice `--restore-wait`, which the script now allows. A node that rejoins before it is replaced, by itself, or because it was needed stays with its member as that one's spare. So do the nodes of a member that had to found its cluster anew.
