package attempts

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
)

// The other nodes say little of how long one with far more bytes should take, since their time is mostly fixed costs.
// So a node is also compared with the median of its own last timelySaves.
const timelySaves = 5

// timedSave is one node's part in a commit.
type timedSave struct {
	took, median time.Duration // its own time, and all nodes'
	state, moved int64         // the bytes that it had, and that it wrote and sent
}

// paces has each node's latest saves that were not late.
type paces map[*fleet.Node][]timedSave

func (p paces) noteTimely(n *fleet.Node, save timedSave) {
	p[n] = append(slices.Delete(p[n], 0, len(p[n])/timelySaves), save)
}

// slowerThanUsual allows for a state that has grown or packs less well, and for a slowdown that the others share.
func (p paces) slowerThanUsual(n *fleet.Node, now timedSave) bool {
	const noise = time.Second
	growth := func(from, to int64) float64 { return max(1, float64(to)/float64(max(1, from))) }
	var expected []float64
	for _, then := range p[n] {
		bytes := max(growth(then.state, now.state), growth(then.moved, now.moved))
		expected = append(expected, then.took.Seconds()*bytes*growth(int64(then.median+noise), int64(now.median+noise)))
	}
	usual := max(middle(expected), now.median.Seconds())
	return len(expected) > 0 && now.took.Seconds() > max(lateFactor*usual, usual+lateMargin.Seconds())
}

// middle returns the median of the values, which it sorts, or zero.
func middle[T time.Duration | float64](values []T) T {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}
