package coordinator

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

const mostNeighbors = 2

// neighbors returns the nodes of n's own domain that can take over its bundles, while its disk is in trouble, or
// should it run out of memory with no further domain to turn to.
// They are the next ones after n, so that several sick nodes seldom load the same neighbor.
func (c *Coordinator) neighbors(n *node) (peers []*pb.Peer) {
	if !n.diskTrouble() && c.domains > c.copiesWanted() {
		return nil
	}
	after := slices.Index(c.live, n) + 1
	for i := 0; i < len(c.live) && len(peers) < mostNeighbors; i++ {
		if m := c.live[(after+i)%len(c.live)]; m != n && m.live() && m.domain() == n.domain() && !m.hello.Diskless && !m.diskTrouble() {
			peers = append(peers, peer(m))
		}
	}
	return peers
}
