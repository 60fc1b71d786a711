package coordinator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// slotFree reports whether a task may use the store for the bundle at a position.
func (c *Coordinator) slotFree(position int) bool {
	stripe := c.slots.stripeOf(position)
	return c.readers == 0 && c.slots.stripes[stripe].tasks < c.slots.limit(stripe) && (c.slots.fixed == 0 || c.busy < c.slots.fixed)
}

// useSlot counts a task in or out.
func (c *Coordinator) useSlot(t *task, change int) {
	if t.usesSlot() {
		c.busy += change
		c.slots.stripes[c.slots.stripeOf(t.position)].tasks += change
	}
}

// grantStore shares the slots among nodes that have to read the store. They go
// before drains, which do not start while a reader waits.
func (c *Coordinator) grantStore() {
	// Progress is reported at heartbeats, so a sample must end with one.
	window := time.Duration(math.MaxInt64)
	if c.beaten {
		window = 4*c.Pace().Lag - c.Pace().Heartbeat/2
	}
	c.slots.step(c.now, window)
	stripes := c.slots.stripes
	for i := range stripes {
		stripes[i].readers = 0
	}
	var waiting []*node
	granted := 0
	for _, n := range c.live {
		switch wants := n.up.Report.GetWantsStore(); {
		case wants && n.granted:
			stripes[n.stripe].readers++
			granted++
		case wants:
			n.stripe, waiting = c.slots.stripeOf(c.positionRead(n)), append(waiting, n)
		case n.granted:
			n.granted, n.dirty = false, true
		}
	}
	c.readers = granted + len(waiting)
	full := func(n *node) bool {
		return stripes[n.stripe].readers >= c.slots.limit(n.stripe) || c.slots.fixed > 0 && granted >= c.slots.fixed
	}
	// Neighbours by name share a rack's uplink, so turns go by a random number.
	waiting = slices.DeleteFunc(waiting, full)
	slices.SortStableFunc(waiting, func(a, b *node) int { return cmp.Compare(a.hello.Incarnation, b.hello.Incarnation) })
	for _, n := range waiting {
		if !full(n) {
			n.granted, n.dirty = true, true
			stripes[n.stripe].readers++
			granted++
		}
	}
	if c.readers > 0 && c.restoring() {
		for _, t := range c.tasks {
			if t.kind == pb.Task_DRAIN && !t.node.granted {
				c.endTask(t, nil)
			}
		}
	}
}

// positionRead returns the position of the bundle that a node wants from the
// store: that of its first rank if it is restoring, or else of its first task.
func (c *Coordinator) positionRead(n *node) int {
	run := n.run(c.cat.Running().GetId())
	for _, report := range run.GetRounds() {
		if r := c.rounds[report.Round]; r != nil && len(run.Ranks) > 0 && int(run.Ranks[0].First) < len(r.owners) {
			return int(r.owners[run.Ranks[0].First])
		}
	}
	if len(n.tasks) > 0 {
		return n.tasks[0].position
	}
	return 0
}

// countStoreUse credits the bytes that a node has moved to the stripes on which it has slots.
func (c *Coordinator) countStoreUse(n *node, before, after *pb.Usage) {
	c.slots.stripes[n.stripe].fresh += max(0, after.GetStoreRead()-before.GetStoreRead())
	var drains []int
	for _, t := range n.tasks {
		if t.kind == pb.Task_DRAIN {
			drains = append(drains, c.slots.stripeOf(t.position))
		}
	}
	for _, stripe := range drains {
		c.slots.stripes[stripe].fresh += max(0, after.GetStoreWritten()-before.GetStoreWritten()) / int64(len(drains))
	}
}
