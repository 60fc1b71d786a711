package tasks

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// SlotFree reports whether a task may use the store for the bundle at a position.
func (ts *Tasks) SlotFree(position int) bool {
	stripe := ts.slots.stripeOf(position)
	return ts.readers == 0 && ts.slots.stripes[stripe].tasks < ts.slots.limit(stripe) && (ts.slots.fixed == 0 || ts.busy < ts.slots.fixed)
}

// useSlot counts a task in or out.
func (ts *Tasks) useSlot(t *Task, change int) {
	if t.usesSlot() {
		ts.busy += change
		ts.slots.stripes[ts.slots.stripeOf(t.Position)].tasks += change
	}
}

// GrantStore shares the slots among nodes that have to read the store. They go
// before drains, which do not start while a reader waits.
func (ts *Tasks) GrantStore(beaten bool, positionRead func(*fleet.Node) int, restoring func() bool) {
	// Progress is reported at heartbeats, so a sample must end with one.
	window := time.Duration(math.MaxInt64)
	if beaten {
		window = 4*ts.fleet.Pace().Lag - ts.fleet.Pace().Heartbeat/2
	}
	ts.slots.step(ts.term.Now(), window)
	stripes := ts.slots.stripes
	for i := range stripes {
		stripes[i].readers = 0
	}
	var waiting []*fleet.Node
	granted := 0
	for _, n := range ts.fleet.Live() {
		switch wants := n.Up().Report.GetWantsStore(); {
		case wants && loadOf(n).granted:
			stripes[loadOf(n).stripe].readers++
			granted++
		case wants:
			loadOf(n).stripe, waiting = ts.slots.stripeOf(positionRead(n)), append(waiting, n)
		case loadOf(n).granted:
			loadOf(n).granted = false
			n.Touch()
		}
	}
	ts.readers = granted + len(waiting)
	full := func(n *fleet.Node) bool {
		return stripes[loadOf(n).stripe].readers >= ts.slots.limit(loadOf(n).stripe) || ts.slots.fixed > 0 && granted >= ts.slots.fixed
	}
	// Neighbours by name share a rack's uplink, so turns go by a random number.
	waiting = slices.DeleteFunc(waiting, full)
	slices.SortStableFunc(waiting, func(a, b *fleet.Node) int { return cmp.Compare(a.Hello().Incarnation, b.Hello().Incarnation) })
	for _, n := range waiting {
		if !full(n) {
			loadOf(n).granted = true
			n.Touch()
			stripes[loadOf(n).stripe].readers++
			granted++
		}
	}
	if ts.readers > 0 && restoring() {
		for _, t := range ts.tasks {
			if t.Kind == pb.Task_DRAIN && !loadOf(t.Node).granted {
				ts.End(t, nil)
			}
		}
	}
}

// CountStoreUse credits the bytes that a node has moved to the stripes on which it has slots.
func (ts *Tasks) CountStoreUse(n *fleet.Node, before, after *pb.Usage) {
	ts.slots.stripes[loadOf(n).stripe].fresh += max(0, after.GetStoreRead()-before.GetStoreRead())
	var drains []int
	for _, t := range loadOf(n).tasks {
		if t.Kind == pb.Task_DRAIN {
			drains = append(drains, ts.slots.stripeOf(t.Position))
		}
	}
	for _, stripe := range drains {
		ts.slots.stripes[stripe].fresh += max(0, after.GetStoreWritten()-before.GetStoreWritten()) / int64(len(drains))
	}
}

// IsGranted reports whether n may read the store.
func (ts *Tasks) IsGranted(n *fleet.Node) bool { return loadOf(n).granted }

// SlotsInAll returns how many streams the store is given at once.
func (ts *Tasks) SlotsInAll() int { return ts.slots.total() }

// A stream may be shed while it has done less than one part in shedBelow.
const shedBelow = 5

// ShedDrains takes back the slots that a stripe has lost, from streams that have barely begun.
// Otherwise a look at too many would slow the stripe for as long as a bundle takes.
func (ts *Tasks) ShedDrains() {
	for _, t := range slices.Backward(ts.tasks) {
		stripe := ts.slots.stripeOf(t.Position)
		if t.Kind == pb.Task_DRAIN && ts.slots.stripes[stripe].tasks > ts.slots.limit(stripe) && t.done < t.Bundle().Bytes/shedBelow && !t.Checkpoint.InStore() {
			ts.End(t, nil)
		}
	}
}

// ShareRateCap splits the job's cap evenly among the drain tasks.
func (ts *Tasks) ShareRateCap() {
	limit := ts.term.Settings().DrainBytesPerS
	if share := max(1, limit/int64(max(ts.busy, 1))); limit > 0 && share != ts.rateCap {
		ts.rateCap = share
		for _, t := range ts.tasks {
			t.Node.Touch()
		}
	}
}
