package fleet

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/fitness"
)

// A node that is known to be alive is waited for this many times --restore-wait. It may be walled off from the leader for good.
const aliveWaits = 20

// AwaitsLiving reports whether a wait that began at t may go on for nodes that are known to be alive.
func (f *Fleet) AwaitsLiving(t time.Time) bool {
	return !f.recover && f.term.Since(t) < aliveWaits*f.term.RestoreWait()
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

// KeepersAlive reports whether a restore that began to wait at since should wait on, as living nodes may
// keep the only records of a saved checkpoint. Those are in two domains.
func (f *Fleet) KeepersAlive(since time.Time) bool {
	met := func(n *Node) bool { return n.hello.Incarnation != 0 }
	return f.DonorsHeldUp(since) || !f.cat.AllHeard && len(slices.DeleteFunc(f.soundedSince(since), met)) > 0 && CountDomains(slices.DeleteFunc(f.Absent(), met)) >= 2
}
