package roles

import (
	"math"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

const (
	mostNeighbors = 2
	// triesInZone bounds the search in a zone, which may have thousands of nodes and no disk.
	triesInZone = 32
)

// Neighbors returns the nodes of n's own rack, or else of its zone, that can take over its bundles, while its disk is in
// trouble, or should it run out of memory with no further domain to turn to.
// They are the next ones after n, so that several sick nodes seldom load the same neighbor.
func (ro *Roles) Neighbors(n *fleet.Node) (peers []*pb.Peer) {
	partnersSuffice := len(ro.Partners(n)) == 0 || ro.fleet.Cover(ro.Partners(n)...).Suffices()
	if !n.DiskTrouble() && ro.fleet.Domains() > ro.fleet.CopiesWanted() && partnersSuffice {
		return nil
	}
	look := func(among []*fleet.Node, tries int) {
		at, _ := slices.BinarySearchFunc(among, n.Name(), func(m *fleet.Node, name string) int { return strings.Compare(m.Name(), name) })
		for i := 0; i < min(tries, len(among)) && len(peers) < mostNeighbors; i++ {
			if m := among[(at+i)%len(among)]; m != n && m.Live() && ro.canStandIn(m, n) && !slices.Contains(peers, fleet.Receiver(m)) {
				peers = append(peers, fleet.Receiver(m))
			}
		}
	}
	look(ro.fleet.Layout.Racks()[n.Domain()], math.MaxInt)
	look(ro.members[n.Place().Zone], triesInZone)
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
