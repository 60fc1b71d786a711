package fleet

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// Departures has the nodes whose agents would end if the job could spare them.
type Departures struct {
	Answer *pb.WindUp // which all nodes are told; nil while none is leaving

	fleet   *Fleet
	leaving map[*Node]*pb.Leaving
}

// Hear takes in n's last word, which is nil if it stays or its session has ended.
func (d *Departures) Hear(n *Node, leaving *pb.Leaving) {
	if leaving != nil {
		d.leaving[n] = leaving
	} else {
		delete(d.leaving, n)
	}
}

// Own returns the word of the leader's own agent, which follows the last drain, or nil.
func (d *Departures) Own() *pb.Leaving { return d.leaving[d.fleet.Self()] }

// Any reports whether a node is leaving.
func (d *Departures) Any() bool { return len(d.leaving) > 0 }

// AllRopesLost reports whether `kedge run` has started this allocation's agents, and none of them hears from it.
func (d *Departures) AllRopesLost() bool {
	lost := func(n *Node) bool { return d.leaving[n].GetRopeLost() }
	holds := func(n *Node) bool { return n.Hello().Tethered && !lost(n) }
	return !slices.ContainsFunc(d.fleet.Live(), holds) && slices.ContainsFunc(d.fleet.Live(), lost)
}

// DonorHolds reports whether the job was handed over by an allocation that still hears from its own `kedge run`.
func (d *Departures) DonorHolds() bool {
	return d.fleet.cat.HasDonors() && slices.ContainsFunc(d.fleet.Heard(), func(n *Node) bool { return n.Hello().Tethered && d.leaving[n] == nil })
}

// Abandoned reports whether a leader has told any of them that `kedge run` is lost.
func (d *Departures) Abandoned() bool {
	return slices.ContainsFunc(d.fleet.Live(), func(n *Node) bool { return d.leaving[n].GetAbandoned() })
}
