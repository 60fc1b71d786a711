package tasks

import (
	"cmp"
	"slices"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// A node that reads the store may have so many requests under way. The slots that nobody wants go to make that more.
const usualReads, mostReads = 4, 16

// grantTurns gives turns to the nodes that have to read the store. Those that read for a restore go first.
// A check that has a slot needs no turn besides.
func (ts *Tasks) grantTurns() {
	var waiting, granted []*fleet.Node
	ts.readers = 0
	for _, n := range ts.fleet.Heard() {
		wants, l := n.Up().Report.GetWantsStore(), loadOf(n)
		if forRestore(n) {
			ts.readers++
		}
		switch {
		case !wants && l.granted:
			ts.turns.finish(l.grantedAt, ts.term.Now(), l.read)
			ts.setTurn(n, false)
		case !wants:
		case tasksOnly(n) && slices.ContainsFunc(l.tasks, func(t *Task) bool { return t.Kind == pb.Task_CHECK_STORE }):
			ts.setTurn(n, true)
		case l.granted:
			granted = append(granted, n)
		default:
			waiting = append(waiting, n)
		}
	}
	if slices.ContainsFunc(waiting, forRestore) { // tasks get their turns back if any are left
		granted = slices.DeleteFunc(granted, func(n *fleet.Node) bool {
			if tasksOnly(n) {
				ts.setTurn(n, false)
				waiting = append(waiting, n)
			}
			return tasksOnly(n)
		})
	}
	ts.turns.busy, ts.turns.long = 0, 0
	clear(ts.turns.busyAt)
	for _, n := range granted {
		ts.turns.use(gatewayOf(n), wanted(n), 1)
	}
	ts.takeTurnsBack(granted)
	for _, n := range append(granted, ts.fillTurns(waiting)...) {
		if reads := ts.gateways.requests(ts.turns, gatewayOf(n), usualReads, mostReads); reads != loadOf(n).reads {
			loadOf(n).reads = reads
			n.Touch()
		}
	}
}

func (ts *Tasks) setTurn(n *fleet.Node, granted bool) {
	if l := loadOf(n); l.granted != granted {
		if l.granted = granted; granted {
			l.grantedAt, l.read = ts.term.Now(), 0
		}
		n.Touch()
	}
}

// takeTurnsBack has the youngest long readers wait, while there are too many. They keep what they have read.
func (ts *Tasks) takeTurnsBack(granted []*fleet.Node) {
	if ts.turns.busy <= ts.turns.limit() {
		return
	}
	slices.SortStableFunc(granted, func(a, b *fleet.Node) int { return loadOf(b).grantedAt.Compare(loadOf(a).grantedAt) })
	for _, n := range granted {
		if ts.gateways.isOverfull(ts.turns, gatewayOf(n)) && wanted(n) >= longStream {
			ts.turns.use(gatewayOf(n), wanted(n), -1)
			ts.setTurn(n, false)
		}
	}
}

// fillTurns gives out those that are free, and returns who got one.
func (ts *Tasks) fillTurns(waiting []*fleet.Node) (granted []*fleet.Node) {
	if !ts.gateways.anyRoom(ts.turns) {
		return nil
	}
	// Neighbours by name share a rack's uplink, so turns go by a random number.
	slices.SortStableFunc(waiting, func(a, b *fleet.Node) int { return cmp.Compare(a.Hello().Incarnation, b.Hello().Incarnation) })
	waiting = largeInTime(waiting, ts.turns.limit(), wanted)
	for _, forTasks := range []bool{false, true} {
		for _, level := range ts.Levels() {
			for _, n := range waiting {
				if tasksOnly(n) == forTasks && !loadOf(n).granted && ts.gateways.hasRoom(ts.turns, gatewayOf(n), level) {
					ts.setTurn(n, true)
					ts.turns.use(gatewayOf(n), wanted(n), 1)
					granted = append(granted, n)
				}
			}
		}
	}
	return granted
}

// tasksOnly reports whether n wants the store for no restore.
func tasksOnly(n *fleet.Node) bool { return n.Up().Report.GetOnlyTasksWantStore() }

func wanted(n *fleet.Node) int64 { return n.Up().Report.GetWantedBytes() }

func forRestore(n *fleet.Node) bool { return n.Up().Report.GetWantsStore() && !tasksOnly(n) }

// IsGranted reports whether n may read the store.
func (ts *Tasks) IsGranted(n *fleet.Node) bool { return loadOf(n).granted }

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
