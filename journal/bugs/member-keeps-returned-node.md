# A member keeps a node that has come back, as well as its spare

Script: `test/privileged/ensemble/member-keeps-returned-node.sh`.

**Found by** a model that followed a lead, on the real programs.

**How it shows.** A node of one member restarts, and the only spare takes its place. Another member then loses a node, and stops with 75, though the first has a node with no ranks. Nothing is lost.

**Cause.** A claim lasts until its member leaves. The node's agent is started again, and it takes copies and votes for that member.

**Still open.** No fix was built. These were weighed:

- To give the node up once it is back would take a holder and a voter from a cluster of two or three. The leader has no way to retire a node, so that would count as a second loss.
- To give it up while it is down would let another member's agent start on a disk that may have the only copy of an older checkpoint.
