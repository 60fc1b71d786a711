package roles

import (
	"slices"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/fitness"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// Seat takes in who votes, the leader first, and reports whether that is a change.
func (ro *Roles) Seat(voters []*pb.Voter) bool {
	if slices.Equal(ro.voters, voters) {
		return false
	}
	ro.voters, ro.wantedVoters = voters, nil
	return true
}

// AvoidRun has the voters keep off a run's nodes, and reports whether that is a change.
func (ro *Roles) AvoidRun(number uint64) bool {
	if ro.placedFor == number {
		return false
	}
	ro.placedFor, ro.wantedVoters = number, nil
	return true
}

// VoterCount is the size of the Raft group, for so many nodes in each domain. With three domains or more, none has a majority of it.
func VoterCount(sizes map[string]int) int {
	nodes, seats := 0, 0
	for _, size := range sizes {
		nodes, seats = nodes+size, seats+min(size, 2)
	}
	switch {
	case seats >= 5:
		return 5
	case nodes >= 3:
		return 3
	}
	return 1
}

// WantedVoters returns who should vote, or nil while that is not yet clear.
func (ro *Roles) WantedVoters() []*pb.Voter {
	if slices.ContainsFunc(ro.wantedVoters, func(v *pb.Voter) bool { return !ro.Seated(v) && !ro.droppedOut(v) }) {
		ro.wantedVoters = nil
	}
	if ro.elected != "" && ro.term.Since(ro.electedAt) > 4*timing.Stranded {
		ro.Elect("")
	}
	self := ro.fleet.Self()
	returning := slices.ContainsFunc(ro.voters, func(v *pb.Voter) bool { return !ro.Seated(v) })
	if ro.wantedVoters != nil || self == nil || !self.Live() || returning && (!ro.fleet.Gathered() || ro.awaitsVoter()) {
		return ro.wantedVoters
	}
	var current []string
	for _, v := range ro.voters {
		if ro.Seated(v) {
			current = append(current, v.Name)
		}
	}
	count := ro.seats()
	chosen := ro.lookup(placement.Voters(ro.describeWork(ro.electable(count)), current, count))
	if !slices.Contains(chosen, self) {
		chosen[nearest(chosen, self)] = self
	}
	chosen = ro.withElected(chosen, self)
	for _, n := range chosen {
		v := &pb.Voter{Name: n.Name(), Incarnation: n.Hello().Incarnation, Address: n.Hello().ControlAddress}
		if i := slices.IndexFunc(ro.voters, func(seat *pb.Voter) bool { return seat.Name == v.Name }); i >= 0 && !n.Live() {
			v = ro.voters[i] // this leader may never have met it
		}
		ro.wantedVoters = append(ro.wantedVoters, v)
	}
	return ro.wantedVoters
}

// nearest returns the index of a node in n's rack, or else in its zone, or else 0.
func nearest(nodes []*fleet.Node, n *fleet.Node) int {
	if i := slices.IndexFunc(nodes, func(m *fleet.Node) bool { return m.Domain() == n.Domain() }); i >= 0 {
		return i
	}
	return max(0, slices.IndexFunc(nodes, func(m *fleet.Node) bool { return !fleet.Apart([]*fleet.Node{m, n}) }))
}

// Elect keeps a seat for the named node, for long enough to take the lead.
func (ro *Roles) Elect(name string) {
	ro.elected, ro.electedAt, ro.wantedVoters = name, ro.term.Now(), nil
}

// withElected gives that node the seat of another, of its own domain if there is one. Beside a lone leader it gets a new seat.
func (ro *Roles) withElected(chosen []*fleet.Node, self *fleet.Node) []*fleet.Node {
	n := ro.fleet.Named(ro.elected)
	if n == nil || !n.Live() || slices.Contains(chosen, n) {
		return chosen
	}
	others := slices.DeleteFunc(chosen, func(m *fleet.Node) bool { return m == self })
	if i := nearest(others, n); len(others) > 0 {
		others = slices.Delete(others, i, i+1)
	}
	return append(others, self, n)
}

// awaitsVoter reports whether one has dropped out that is not called sick. If the leader's domain is the sick one, to fill that seat could give it the majority.
func (ro *Roles) awaitsVoter() bool {
	return slices.ContainsFunc(ro.voters, func(v *pb.Voter) bool { return ro.droppedOut(v) && !ro.fleet.Sick(ro.fleet.Named(v.Name)) })
}

// droppedOut reports whether a voter is down, though it is alive behind a lossy path.
func (ro *Roles) droppedOut(v *pb.Voter) bool {
	n := ro.fleet.Named(v.Name)
	if n == nil || n.Live() || !ro.fleet.AwaitsLiving(n.Changed()) {
		return false
	}
	lossy := func(p *pb.Path) bool { return p.From == v.Name && p.Lossy > 0 && fitness.ShowsLife(p) }
	return slices.ContainsFunc(ro.Sounded(n), func(peer *fleet.Node) bool {
		return peer.Live() && slices.ContainsFunc(peer.Up().GetReport().GetPaths(), lossy)
	})
}

// seats is VoterCount, or fewer if that many would give the majority to nodes that lose packets. Each commit would wait for those.
func (ro *Roles) seats() int {
	sound, sizes := 0, map[string]int{}
	for _, n := range ro.fleet.Live() {
		if sizes[n.Domain()]++; ro.fleet.Standing(n).Sick.GetCause() != pb.Ailment_LOSS {
			sound++
		}
	}
	return min(VoterCount(sizes), max(3, 2*sound-1))
}

// electable returns the nodes that are well. It adds as few sick ones as give count voters, in enough domains to outlive any one.
func (ro *Roles) electable(count int) []*fleet.Node {
	nodes := slices.DeleteFunc(ro.well(ro.fleet.Live()), func(n *fleet.Node) bool { return !n.MayVote() })
	sick := ro.sickCandidates()
	for domains := fleet.CountDomains(nodes); domains < min(3, ro.fleet.Domains()); domains++ {
		i := slices.IndexFunc(sick, func(n *fleet.Node) bool {
			return !slices.ContainsFunc(nodes, func(m *fleet.Node) bool { return m.Domain() == n.Domain() })
		})
		if i >= 0 {
			nodes = append(nodes, sick[i])
			sick = slices.Delete(sick, i, i+1)
		}
	}
	return append(nodes, sick[:max(0, count-len(nodes))]...)
}

// sickCandidates puts first those that vote, even if they have dropped out. While one takes another's seat, a majority may need either.
func (ro *Roles) sickCandidates() []*fleet.Node {
	var voting []*fleet.Node
	for _, v := range ro.voters {
		if n := ro.fleet.Named(v.Name); (ro.Seated(v) || ro.droppedOut(v)) && !slices.Contains(voting, n) {
			voting = append(voting, n)
		}
	}
	others := slices.DeleteFunc(slices.Clone(ro.fleet.Live()), func(n *fleet.Node) bool { return slices.Contains(voting, n) })
	return slices.DeleteFunc(append(voting, others...), func(n *fleet.Node) bool { return !ro.fleet.Sick(n) || !n.MayVote() })
}

// Seated reports whether a voter's process is connected.
func (ro *Roles) Seated(v *pb.Voter) bool {
	n := ro.fleet.Named(v.Name)
	return n != nil && n.Live() && n.Hello().Incarnation == v.Incarnation
}

// VoterAddresses has the leader's first. A large cluster's nodes stand by the second, so there the voters that are down come last.
func (ro *Roles) VoterAddresses() []string {
	var addresses, down []string
	for i, v := range ro.voters {
		if i == 0 || ro.Seated(v) || !ro.fleet.Pace().StandsBy() {
			addresses = append(addresses, v.Address)
		} else {
			down = append(down, v.Address)
		}
	}
	return append(addresses, down...)
}

// describeWork is describe for the choice of voters. It shows where the ranks are only
// once they are steady, or the voters would flee from each node as its ranks start.
func (ro *Roles) describeWork(electable []*fleet.Node) []placement.Node {
	nodes := ro.describe(electable)
	run := ro.cat.Running()
	for i, n := range electable {
		if nodes[i].Bytes = 0; run != nil && run.Number == ro.placedFor {
			nodes[i].Bytes = int64(n.Run(run.Id).GetConnected())
		}
	}
	return nodes
}
