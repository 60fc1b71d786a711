package coordinator

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

const mostNeighbors = 2

// neighbors returns the nodes of n's own domain that can hold its bundles while its disk is in trouble.
// They are the next ones after n, so that several sick nodes seldom load the same neighbor.
func (c *Coordinator) neighbors(n *node) (peers []*pb.Peer) {
	if !n.diskTrouble() {
		return nil
	}
	after := slices.Index(c.live, n) + 1
	for _, m := range slices.Concat(c.live[after:], c.live[:after]) {
		if len(peers) < mostNeighbors && m.live() && m.domain() == n.domain() && !m.hello.Diskless && !m.diskTrouble() {
			peers = append(peers, peer(m))
		}
	}
	return peers
}
