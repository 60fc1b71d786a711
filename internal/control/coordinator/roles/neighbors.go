package roles

import (
	"slices"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

const mostNeighbors = 2

// Neighbors returns the nodes of n's own domain that can take over its bundles, while its disk is in trouble, or
// should it run out of memory with no further domain to turn to.
// They are the next ones after n, so that several sick nodes seldom load the same neighbor.
func (ro *Roles) Neighbors(n *fleet.Node) (peers []*pb.Peer) {
	if !n.DiskTrouble() && ro.fleet.Domains() > ro.fleet.CopiesWanted() {
		return nil
	}
	after := slices.Index(ro.fleet.Live(), n) + 1
	for i := 0; i < len(ro.fleet.Live()) && len(peers) < mostNeighbors; i++ {
		if m := ro.fleet.Live()[(after+i)%len(ro.fleet.Live())]; m != n && m.Live() && m.Domain() == n.Domain() && ro.canStandIn(m, n) {
			peers = append(peers, fleet.Receiver(m))
		}
	}
	return peers
}

// canStandIn reports whether m's disk has room for n's bundles as well as its own share, without which every checkpoint is skipped.
// It goes by the cap, since the bytes in use grow with the very copy that is being handed over.
func (ro *Roles) canStandIn(m, n *fleet.Node) bool {
	room := func(of *fleet.Node, copies int) int64 {
		return sizing.Of(sizing.Job{State: of.StateBytes(), Keep: ro.fleet.Keep(), Copies: copies}).Disk
	}
	limit := m.Up().GetReport().GetUsage().GetDiskCap()
	return !m.Hello().Diskless && !m.DiskTrouble() && (limit == 0 || room(m, ro.fleet.CopiesWanted())+room(n, 1) <= limit)
}
