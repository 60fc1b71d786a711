package tasks

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// A node that reads the store may have so many requests under way. The slots that nobody wants go to make that more.
const usualReads, mostReads = 4, 16

// SlotFree reports whether another task may use the store.
func (ts *Tasks) SlotFree() bool { return ts.readers == 0 && ts.slots.busy < ts.slots.limit() }

// useSlot counts a task in or out.
func (ts *Tasks) useSlot(t *Task, change int) {
	if t.usesSlot() {
		ts.slots.use(t.gateway, change)
	}
	if t.Yields {
		ts.slots.checks += change
	}
}

// GrantStore gives turns to the nodes that have to read the store. Those that read for a restore go first, and
// no task starts on the store while one of them waits. A task's own reads hold nothing back.
func (ts *Tasks) GrantStore(beaten bool, restoring func() bool) {
	// Progress is reported at heartbeats, so a sample must end with one.
	window := time.Duration(math.MaxInt64)
	if beaten {
		window = 4*ts.fleet.Pace().Lag - ts.fleet.Pace().Heartbeat/2
	}
	ts.slots.step(ts.term.Now(), window)
	ts.turns.step(ts.term.Now(), window)
	if heard := ts.fleet.Heard(); beaten || len(heard) != ts.gateways.all {
		ts.gateways = countGateways(heard)
		first := ts.gateways.firstSlots(int(ts.cat.Next.GetStoreStreams()))
		ts.slots.beginAt(first)
		ts.turns.beginAt(first)
	}
	ts.grantTurns()
	if ts.readers > 0 && restoring() {
		ts.interruptChecks(0)
		for _, t := range ts.tasks {
			if t.Kind == pb.Task_DRAIN && !loadOf(t.Node).granted {
				ts.End(t, nil)
			}
		}
	}
}

func (ts *Tasks) grantTurns() {
	turns := ts.turns
	var waiting, granted []*fleet.Node
	for _, n := range ts.fleet.Heard() {
		switch wants, l := n.Up().Report.GetWantsStore(), loadOf(n); {
		case wants && l.granted:
			granted = append(granted, n)
		case wants:
			waiting = append(waiting, n)
		case l.granted:
			turns.finish(l.grantedAt, ts.term.Now(), l.read)
			l.granted = false
			n.Touch()
		}
	}
	ts.readers, turns.busy = 0, 0
	for _, n := range slices.Concat(granted, waiting) {
		ts.readers += 1 - tasksOnly(n)
	}
	clear(turns.busyAt)
	for _, n := range granted {
		turns.use(gatewayOf(n), 1)
	}
	if ts.gateways.anyRoom(turns) {
		// Neighbours by name share a rack's uplink, so turns go by a random number.
		slices.SortStableFunc(waiting, func(a, b *fleet.Node) int {
			return cmp.Or(tasksOnly(a)-tasksOnly(b), cmp.Compare(a.Hello().Incarnation, b.Hello().Incarnation))
		})
	}
	for _, level := range ts.Levels() {
		for _, n := range waiting {
			if l := loadOf(n); !l.granted && ts.gateways.hasRoom(turns, gatewayOf(n), level) {
				l.granted, l.grantedAt, l.read, l.reads = true, ts.term.Now(), 0, 0
				granted = append(granted, n)
				turns.use(gatewayOf(n), 1)
			}
		}
	}
	for _, n := range granted {
		if reads := ts.gateways.requests(turns, gatewayOf(n), usualReads, mostReads); reads != loadOf(n).reads {
			loadOf(n).reads = reads
			n.Touch()
		}
	}
}

// tasksOnly is 1 for a node that wants the store for no restore, and else 0.
func tasksOnly(n *fleet.Node) int {
	if n.Up().Report.GetOnlyTasksWantStore() {
		return 1
	}
	return 0
}

// StoreReads returns how many requests n may have under way.
func (ts *Tasks) StoreReads(n *fleet.Node) uint32 {
	if !ts.IsGranted(n) {
		return 0
	}
	return uint32(loadOf(n).reads)
}

// CountStoreUse takes in the bytes that a node has moved.
func (ts *Tasks) CountStoreUse(n *fleet.Node, before, after *pb.Usage) {
	read := max(0, after.GetStoreRead()-before.GetStoreRead())
	loadOf(n).read += read
	ts.turns.fresh += read
	ts.slots.fresh += max(0, after.GetStoreWritten()-before.GetStoreWritten())
}

// IsGranted reports whether n may read the store.
func (ts *Tasks) IsGranted(n *fleet.Node) bool { return loadOf(n).granted }

// SlotsInAll returns how many streams the store is given at once.
func (ts *Tasks) SlotsInAll() int { return ts.slots.limit() }

// SlotsThatSuffice returns the fewest streams with which the store is known to be nearly as fast.
func (ts *Tasks) SlotsThatSuffice() int { return ts.slots.fewest() }

// BestSlots returns with how many the store has taken drains best, or 0 if that has not been measured.
func (ts *Tasks) BestSlots() int {
	if !ts.slots.judged() {
		return 0
	}
	return slotsOn(ts.slots.best)
}

// A stream may be shed while it has done less than one part in shedBelow.
const shedBelow = 5

// ShedDrains takes back the slots that are too many, from long streams that have barely begun.
// Otherwise a look at too many would slow the store for as long as a bundle takes.
func (ts *Tasks) ShedDrains() {
	for _, t := range slices.Backward(ts.tasks) {
		if t.Kind == pb.Task_DRAIN && ts.gateways.isOverfull(ts.slots, t.gateway) && t.Bundle().Bytes >= slotSample && t.done < t.Bundle().Bytes/shedBelow && !t.Checkpoint.InStore() {
			ts.End(t, nil)
		}
	}
}

// ShareOut splits the job's cap on their rate evenly among the drain tasks, and each gateway's requests among its own.
func (ts *Tasks) ShareOut() {
	for _, t := range ts.tasks {
		if requests := ts.gateways.requests(ts.slots, t.gateway, store.MostParts, store.MostParts); t.Kind == pb.Task_DRAIN && requests != t.requests {
			t.requests = requests
			t.Node.Touch()
		}
	}
	limit := ts.term.Settings().DrainBytesPerS
	if share := max(1, limit/int64(max(ts.slots.busy, 1))); limit > 0 && share != ts.rateCap {
		ts.rateCap = share
		for _, t := range ts.tasks {
			t.Node.Touch()
		}
	}
}
