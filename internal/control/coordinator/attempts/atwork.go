package attempts

import (
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
)

// lastWork is how long a node was at work on its last save.
type lastWork struct{ took time.Duration }

// noteWork passes over a call that has waited for a drain, since a deadline allows for each drain by itself.
func noteWork(n *fleet.Node, t *timeline) {
	if t.drained.IsZero() {
		fleet.Notes[lastWork](n).took = t.served[n]
	}
}

// TimeAtWork returns the longest that a node of the run took over its last save, or has been moving the bytes of the one in hand.
func TimeAtWork(at *Attempts) (longest time.Duration) {
	for _, p := range at.runs.Parts() {
		longest = max(longest, fleet.Notes[lastWork](p.Node).took)
	}
	if len(at.attempts) == 0 || !at.attempts[0].times.drained.IsZero() {
		return longest
	}
	a := at.attempts[0]
	for n, moved := range a.times.moved {
		if _, done := a.times.done[n]; !done {
			longest = max(longest, at.serving(a, n)-at.term.Since(moved))
		}
	}
	return longest
}
