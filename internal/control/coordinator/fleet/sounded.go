package fleet

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/fitness"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// LosesPackets reports whether n or its domain is sick for that.
func (f *Fleet) LosesPackets(n *Node) bool { return f.Standing(n).Sick.GetCause() == pb.Ailment_LOSS }

// AwaitsLossy reports whether a wait that began at t may go on for a node that is alive, and down only since it loses packets.
func (f *Fleet) AwaitsLossy(t time.Time) bool {
	return slices.ContainsFunc(f.soundedSince(t), f.LosesPackets)
}

// AwaitsLiving reports whether a wait that began at t may go on for nodes that are known to be alive.
func (f *Fleet) AwaitsLiving(t time.Time) bool {
	return !f.recover && f.term.Since(t) < timing.AliveWaits*f.term.RestoreWait()
}

// soundedSince returns the nodes that are down, whose soundings others still get, and that have not had their wait since t. Some may come twice.
func (f *Fleet) soundedSince(t time.Time) (alive []*Node) {
	if !f.AnyAbsent() || !f.AwaitsLiving(t) {
		return nil
	}
	for _, witness := range f.live {
		for _, path := range witness.up.GetReport().GetPaths() {
			if n := f.nodes[path.From]; n != nil && !n.Live() && n.prospect != removed && fitness.ShowsLife(path) {
				alive = append(alive, n)
			}
		}
	}
	return alive
}

// RecordHoldersAlive reports whether a restore that began to wait at since should wait on, as living nodes may
// keep the only records of a saved checkpoint. Those are in two domains.
func (f *Fleet) RecordHoldersAlive(since time.Time) bool {
	met := func(n *Node) bool { return n.hello.Incarnation != 0 }
	return f.DonorsHeldUp(since) || !f.cat.AllHeard && len(slices.DeleteFunc(f.soundedSince(since), met)) > 0 && CountDomains(slices.DeleteFunc(f.Absent(), met)) >= 2
}
