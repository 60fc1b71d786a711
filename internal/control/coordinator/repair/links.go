package repair

import (
	"maps"
	"slices"

	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/restores"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

// Until a repair ends, the job is one fault from falling back. So it keeps off only the links and disks that a restore is using, and
// sends nothing that a restore has already brought to a node that may keep it. See journal/repair-first.md.

// links is what the nodes are busy with, in one step.
type links struct {
	restoring map[*fleet.Node]bool   // they read or serve a restore, so no repair begins there
	carrying  map[*fleet.Node]bool   // those of them that do so over the network, so none goes on there either
	sending   map[*fleet.Node]uint64 // the newest checkpoint that a repair reads from each
}

// arrival is a bundle that a restore has asked a node to read.
type arrival struct {
	restores.Read
	lastID uint64 // a later checkpoint takes the buffers that it lies in
}

// lookAtLinks also notes where the restore brings each bundle.
func (re *Repairer) lookAtLinks() links {
	l := links{map[*fleet.Node]bool{}, map[*fleet.Node]bool{}, map[*fleet.Node]uint64{}}
	maps.DeleteFunc(re.arrivals, func(bundle uint64, _ arrival) bool { return re.copies.CommittedBundle(bundle) == nil })
	for _, read := range re.restores.Reads() {
		l.restoring[read.Node] = true
		holders, earlier := re.copies.Holders(read.Bundle), re.arrivals[read.Bundle.Id]
		wasReadAhead := read.Ahead == nil && earlier.Node == read.Node && earlier.Ahead != nil && nearlyDone(earlier.Ahead)
		if wasReadAhead || slices.ContainsFunc(holders, func(h copies.Held) bool { return h.Node == read.Node }) {
			continue
		}
		re.arrivals[read.Bundle.Id], l.carrying[read.Node] = arrival{read, re.cat.LastId}, true
		for _, h := range holders {
			l.restoring[h.Node], l.carrying[h.Node] = true, true
		}
	}
	for _, t := range re.tasks.All() {
		if !t.Repairs || t.Ended() || re.hasArrived(t.Bundle(), t.Node) {
			continue
		}
		holders := re.copies.Holders(t.Bundle())
		inTheWay := l.carrying[t.Node] || slices.ContainsFunc(holders, func(h copies.Held) bool { return l.carrying[h.Node] })
		if inTheWay && !nearlyDone(t) {
			re.tasks.End(t, nil)
		} else {
			l.noteRepair(t.Checkpoint, holders)
		}
	}
	return l
}

func nearlyDone(t *tasks.Task) bool { return t.Done() >= t.Bundle().Bytes-t.Bundle().Bytes/10 }

// hasArrived reports whether n can make its copy of b from what it has read for a restore, once that is over.
func (re *Repairer) hasArrived(b *pb.Bundle, n *fleet.Node) bool {
	a := re.arrivals[b.Id]
	return a.Node == n && a.lastID == re.cat.LastId && (a.Ahead == nil || nearlyDone(a.Ahead))
}

func (l links) noteRepair(k *pb.Checkpoint, holders []copies.Held) {
	for _, h := range holders {
		l.sending[h.Node] = max(l.sending[h.Node], k.Record.Id)
	}
}

// canSend reports whether a repair of k may read from these holders now. It reads from all of them, and needs one that has nothing newer to send.
func (l links) canSend(k *pb.Checkpoint, holders []copies.Held) bool {
	return !slices.ContainsFunc(holders, func(h copies.Held) bool { return l.restoring[h.Node] }) &&
		slices.ContainsFunc(holders, func(h copies.Held) bool { return l.sending[h.Node] <= k.Record.Id })
}
