// Package fleet owns the nodes' sessions and absences. It answers who could still bring a copy or a record, and until when.
package fleet

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/fitness"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

// Fleet is the nodes, and what follows from which of them are up.
type Fleet struct {
	Layout     Layout
	Keepers    Keepers
	Departures Departures

	cat  catalog.Catalog
	term *term.Term

	nodes         map[string]*Node
	sessions      map[uint64]*Node
	recordHolders map[uint64][]*Node // by record
	anyDisk       bool               // among the live
	all           []*Node            // by name
	live          []*Node            // by name
	heard         []*Node            // likewise
	departed      []*Node            // down for so long that they are no longer members
	rollCalled    bool               // since the living have had time to connect
	moved         bool               // a node came or went
	lastLoss      time.Time
	keep          int
	recover       bool           // the operator vouches that no earlier epoch is running
	askedRule     retention.Rule // by all the agents together
	behind        bool           // nodes have records from this epoch's future
	record        *fitness.Record
	attendance    attendance
	outage

	leeway           time.Duration
	heartbeatOverdue bool
	unanswered       time.Time // since when
}

// New returns the Fleet of a new leader.
func New(tm *term.Term) *Fleet {
	f := &Fleet{cat: tm.Catalog(), term: tm}
	f.nodes, f.sessions, f.recordHolders = map[string]*Node{}, map[uint64]*Node{}, map[uint64][]*Node{}
	f.Keepers.fleet, f.Departures = f, Departures{fleet: f, leaving: map[*Node]*pb.Leaving{}}
	f.record = fitness.Recall(f.cat.Ailments, tm.Now())
	f.countLive() // sets what to keep, even if the roster is empty
	for _, m := range f.cat.Members {
		n := f.node(m.Name)
		n.hello.Domain, n.earlier = m.Domain, m.Earlier
	}
	f.takeAbsences()
	f.Keepers.recast()
	return f
}

// All returns the members, by name.
func (f *Fleet) All() []*Node { return f.all }

// Live returns those of this allocation that had a session as the step began, and are not leaving.
func (f *Fleet) Live() []*Node { return f.live }

// Departed returns the nodes that have been down for so long that they are no longer members.
func (f *Fleet) Departed() []*Node { return f.departed }

// Domains counts the racks with a live node.
func (f *Fleet) Domains() int { return len(f.Layout.racks) }

// AnyDisk reports whether a live node has one.
func (f *Fleet) AnyDisk() bool { return f.anyDisk }

// LastLoss returns when work last paused for a node that went down.
func (f *Fleet) LastLoss() time.Time { return f.lastLoss }

// Keep returns the most saved checkpoints that any agent asks to keep.
func (f *Fleet) Keep() int { return f.keep }

// Recovering reports whether the operator vouches that no earlier epoch is running.
func (f *Fleet) Recovering() bool { return f.recover }

// AskedRule returns what all the agents together ask to keep in the store.
func (f *Fleet) AskedRule() retention.Rule { return f.askedRule }

// Behind returns the last answer of JudgeBehind.
func (f *Fleet) Behind() bool { return f.behind }

// Leeway returns how much longer than usual nodes may take to be heard.
func (f *Fleet) Leeway() time.Duration { return f.leeway }

// Overdue reports whether a node has not answered its heartbeat in time.
func (f *Fleet) Overdue() bool { return f.heartbeatOverdue }

// Unanswered returns since when that is so, or zero.
func (f *Fleet) Unanswered() time.Time { return f.unanswered }

// Named returns a member, or nil.
func (f *Fleet) Named(name string) *Node { return f.nodes[name] }

// Self returns the leader's own node, or nil if that has yet to join.
func (f *Fleet) Self() *Node { return f.nodes[f.term.Config().Hello.Name] }

// NoteNetwork takes in how much longer than usual nodes may take to be heard, and whether one is later still.
func (f *Fleet) NoteNetwork(leeway time.Duration, overdue bool) {
	f.leeway, f.heartbeatOverdue = leeway, overdue
	if f.unanswered = term.Earliest(f.unanswered, f.term.Now()); !overdue {
		f.unanswered = time.Time{}
	}
}

// StartRecovery takes the operator's word that no earlier epoch is running.
func (f *Fleet) StartRecovery() { f.recover = true }

// Pace returns that of this cluster.
func (f *Fleet) Pace() timing.Pace {
	pace := timing.Of(f.Size(), f.term.Settings())
	pace.Leeway = f.leeway
	return pace
}

// Size returns the number of nodes that the cluster has or expects.
func (f *Fleet) Size() int { return max(len(f.all), int(f.term.Settings().Nodes)) }

// ReconnectTime is how long living nodes need to find a new leader.
func (f *Fleet) ReconnectTime() time.Duration { return f.Pace().Reconnect() }

func (f *Fleet) countLive() {
	f.live, f.heard, f.keep = nil, nil, int(f.term.Settings().Keep)
	for _, n := range f.all {
		if n.Live() {
			f.heard = append(f.heard, n)
		}
		if n.Live() && n.CopiesCount() {
			f.live = append(f.live, n)
		}
		f.keep = max(f.keep, int(n.hello.Settings.GetKeep()))
	}
	f.Layout, f.moved, f.attendance = layoutOf(f.live), false, attendance{}
	f.anyDisk = slices.ContainsFunc(f.live, func(n *Node) bool { return !n.hello.Diskless })
	f.Keepers.count()
	f.mergeRules()
}

// CountOf counts those of a roster that are members, and pass the test.
func (f *Fleet) CountOf(roster []*pb.Member, test func(*Node) bool) int {
	count := 0
	for _, m := range roster {
		if n := f.nodes[m.Name]; n != nil && test(n) {
			count++
		}
	}
	return count
}

// attendance holds until a session begins or ends.
type attendance struct {
	of           *pb.Ledger
	live, listed int
}

// Attendance counts the nodes that the store log lists in its allocation, and those of them that are up.
func (f *Fleet) Attendance() (live, listed int) {
	if f.attendance.of != f.cat.Stored || f.moved {
		roster := catalog.Present(f.cat.Stored.Roster)
		f.attendance = attendance{f.cat.Stored, f.CountOf(roster, (*Node).Live), len(roster)}
	}
	return f.attendance.live, f.attendance.listed
}

func CountDomains(nodes []*Node) int {
	seen := map[string]bool{}
	for _, n := range nodes {
		seen[n.Domain()] = true
	}
	return len(seen)
}

// CopiesWanted returns how many domains should have each bundle.
func (f *Fleet) CopiesWanted() int { return max(2, min(int(f.term.Settings().Copies), f.Domains())) }

// mergeRules works out what the agents ask to keep.
func (f *Fleet) mergeRules() {
	f.askedRule = retention.Rule{}
	seen := map[string]bool{"": true}
	merge := func(s *pb.Settings) {
		if f.askedRule.Last = max(f.askedRule.Last, int(s.GetKeepDurable())); !seen[s.GetKeepRule()] {
			f.askedRule, seen[s.KeepRule] = f.askedRule.Union(retention.Stored(s.KeepRule)), true
		}
	}
	merge(f.term.Settings())
	for _, n := range f.all {
		merge(n.hello.Settings)
	}
}

// IdleHalf reports whether the other half of the nodes could start an epoch, and would take no whole run from this one.
func (f *Fleet) IdleHalf() bool {
	roster := catalog.Present(f.cat.Stored.Roster)
	if 2*f.CountOf(roster, (*Node).Live) != len(roster) || !f.Gathered() {
		return false
	}
	connected := map[string]uint32{}
	for _, n := range f.live {
		for _, r := range n.up.GetReport().GetRuns() {
			if connected[r.Id] += r.Connected; connected[r.Id] >= r.Size {
				return false
			}
		}
	}
	return true
}
