package coordinator

import (
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// A node is late if its bundle takes lateFactor times the median, and lateMargin more.
// A launcher replaces one that is late lateLimit times in a row, if it can.
const (
	lateLimit  = 3
	lateFactor = 3
	lateMargin = 5 * time.Second
)

// lateAfter returns how long each node may take over an attempt, or nil while most are not ready.
func (c *Coordinator) lateAfter(t *timeline, margin time.Duration) func(*node) time.Duration {
	middle := (max(len(c.parts), len(t.ready)) - 1) / 2
	if len(t.ready) <= middle {
		return nil
	}
	var sizes []int64
	for n := range t.ready {
		sizes = append(sizes, c.stateBytes(n))
	}
	slices.Sort(sizes)
	median := slices.Sorted(maps.Values(t.ready))[middle]
	return func(n *node) time.Duration {
		// A spare would be no quicker with ranks that have more bytes.
		usual := time.Duration(float64(median) * max(1, float64(c.stateBytes(n))/float64(max(1, sizes[len(sizes)/2]))))
		return max(lateFactor*usual, usual+margin)
	}
}

// noteLate counts the commits in a row that each node has held up. A short delay counts if it cost a checkpoint.
func (c *Coordinator) noteLate(t *timeline) {
	margin := lateMargin
	if t.costly {
		margin = 4 * c.Pace().Lag
	}
	limit := c.lateAfter(t, margin)
	for n, took := range t.ready {
		if n.late++; limit == nil || took <= limit(n) {
			n.late = 0
		}
	}
}

// noteSkipped counts a skip against its cause. While an earlier call is open, any node may run
// out of room first, so the cause is whoever holds that call up.
func (c *Coordinator) noteSkipped(a *attempt, skip *pb.Skip) {
	if !skip.ForWantOfRoom() {
		return
	}
	if len(c.attempts) == 0 {
		c.noteLoneSkip(a, c.nodes[skip.Node])
		return
	}
	t := c.timelines[c.attempts[0].seq]
	t.costly = true
	limit := c.lateAfter(t, lateMargin)
	if limit == nil || c.since(t.blamed) < lateMargin {
		return
	}
	for _, n := range c.waitingFor(c.attempts[0]) {
		if c.since(t.called) > limit(n) {
			n.late, t.blamed = n.late+1, c.now
		}
	}
}

// noteLoneSkip counts a skip against a node that had no room, though it waited for nobody and the others had some.
func (c *Coordinator) noteLoneSkip(a *attempt, n *node) {
	others := slices.DeleteFunc(slices.Clone(a.pieces), func(p piece) bool { return p.node == n })
	shared := slices.ContainsFunc(others, func(p piece) bool { return p.Skip != nil })
	// A spare would have no more room for ranks that have more bytes.
	if n == nil || !slices.ContainsFunc(c.parts, func(p part) bool { return p.node != n && p.StateBytes >= c.stateBytes(n) }) {
		return
	}
	if !shared && (len(others) > 0 || n.diskTrouble()) && c.firstUnsavedSeq() > a.seq && c.since(n.skipped) >= 4*c.Pace().Lag {
		n.late, n.skipped = n.late+1, c.now
	}
}
