// Package roles gives the nodes their partners, and chooses the record holders and the voters.
package roles

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/format/pb"
)

// Roles is who does what for whom.
type Roles struct {
	cat   catalog.Catalog
	term  *term.Term
	fleet *fleet.Fleet

	misplaced bool // a node came, went or changed its size, since the last placement
	placed    time.Time
	turn      term.Turn
	zoning

	voters       []*pb.Voter // as the driver last saw them, the leader first
	wantedVoters []*pb.Voter
	elected      string // a node that is to vote in any case
	electedAt    time.Time
	placedFor    uint64 // the run whose nodes the voters avoid

	cramped  bool // nodes have no partners, and the run's checkpoints are saved through the store
	trying   bool // they would be if it worked, and none has been committed in two domains since
	unpaired bool // like cramped, for want of memory
	lossy    bool // every copy to a second domain crosses a link that loses packets
	anyLossy bool
}

// New returns the Roles of a new leader.
func New(tm *term.Term, fl *fleet.Fleet) *Roles {
	ro := &Roles{cat: tm.Catalog(), term: tm, fleet: fl}
	ro.misplaced, ro.rests = true, map[string]rest{}
	ro.term.ForEachRun(func() {
		ro.Cramp(false)
		ro.trying = false
	})
	return ro
}

// Misplaced reports whether a placement is due.
func (ro *Roles) Misplaced() bool { return ro.misplaced }

// Placed returns when the last was made.
func (ro *Roles) Placed() time.Time { return ro.placed }

// Voters returns who votes, the leader first.
func (ro *Roles) Voters() []*pb.Voter { return ro.voters }

// Cramped reports whether the nodes go without partners, for want of room.
func (ro *Roles) Cramped() bool { return ro.cramped }

// role is one node's.
type role struct {
	partners     []*fleet.Node
	sounded      []*fleet.Node
	room         int64 // see steadyRoom
	holdsRecords bool
	walled       walled
}

func roleOf(n *fleet.Node) *role { return fleet.Notes[role](n) }

// Partners returns the nodes to which n sends its copies, those for hedges last.
func (ro *Roles) Partners(n *fleet.Node) []*fleet.Node { return roleOf(n).partners }

// FirstPartners returns a copy of that list, without those for hedges.
func (ro *Roles) FirstPartners(n *fleet.Node) []*fleet.Node {
	partners := ro.Partners(n)
	return slices.Clone(partners[:min(len(partners), ro.fleet.CopiesWanted()-1)])
}

// Sounded returns the nodes with which n exchanges soundings. Some may be down.
func (ro *Roles) Sounded(n *fleet.Node) []*fleet.Node { return roleOf(n).sounded }

// HoldsRecords reports whether n keeps every commit record.
func (ro *Roles) HoldsRecords(n *fleet.Node) bool { return roleOf(n).holdsRecords }

// PlaceAgain asks for a new placement.
func (ro *Roles) PlaceAgain() { ro.misplaced = true }

// NoteFleetMoved takes in that a node came, went, fell sick or got well.
func (ro *Roles) NoteFleetMoved() { ro.misplaced, ro.wantedVoters = true, nil }

// Cramp takes the partners away for want of room, or gives them back.
func (ro *Roles) Cramp(on bool) { ro.misplaced, ro.cramped = ro.misplaced || on != ro.cramped, on }

// FollowStore has a run that saves through the store try two domains for as long as the store fails. It reports whether that is a change.
func (ro *Roles) FollowStore() bool {
	down := ro.term.StoreError() != ""
	changes := ro.cramped && down || ro.trying && !down
	if changes {
		ro.cramped, ro.trying, ro.misplaced = !down, down, true
	}
	return changes
}

// NoteTwoDomains takes in that a checkpoint has found room in two domains.
func (ro *Roles) NoteTwoDomains() { ro.trying = false }

// Unpair is Cramp for want of memory, and reports whether that is a change.
func (ro *Roles) Unpair(on bool) bool {
	changes := on != ro.unpaired
	ro.unpaired, ro.misplaced = on, ro.misplaced || changes
	return changes
}

// OneDomain reports whether it is clear that no second domain is coming, or none that has room.
func (ro *Roles) OneDomain() bool {
	if ro.NoRoomForPartners() {
		return true
	}
	if ro.fleet.Domains() > 1 || ro.term.Since(ro.fleet.LastLoss()) < ro.fleet.ReconnectTime() {
		return false
	}
	if size := int(ro.term.Settings().Nodes); size > 0 && len(ro.fleet.All()) >= size {
		return ro.fleet.Gathered()
	}
	return ro.term.Since(ro.term.Started()) > 2*ro.fleet.ReconnectTime()
}

// OnlyLossyLinks reports whether there are several domains, but all nodes outside one lose packets.
func (ro *Roles) OnlyLossyLinks() bool { return ro.lossy }

// NoRoomForPartners reports whether checkpoints are saved through the store, though there are several domains.
func (ro *Roles) NoRoomForPartners() bool { return ro.cramped || ro.unpaired }

// AnyLossy reports whether a member was sick for losing packets at the last Place.
func (ro *Roles) AnyLossy() bool { return ro.anyLossy }
