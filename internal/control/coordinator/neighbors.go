package coordinator

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/need"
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
		if m := c.live[(after+i)%len(c.live)]; m != n && m.live() && m.domain() == n.domain() && c.canStandIn(m, n) {
			peers = append(peers, receiver(m))
		}
	}
	return peers
}

// canStandIn reports whether m's disk has room for n's bundles as well as its own share, without which every checkpoint is skipped.
// It goes by the cap, since the bytes in use grow with the very copy that is being handed over.
func (c *Coordinator) canStandIn(m, n *node) bool {
	room := func(of *node, copies int) int64 {
		return need.Of(need.Job{State: c.stateBytes(of), Keep: c.keep, Copies: copies}).Disk
	}
	limit := m.up.GetReport().GetUsage().GetDiskCap()
	return !m.hello.Diskless && !m.diskTrouble() && (limit == 0 || room(m, c.copiesWanted())+room(n, 1) <= limit)
}
