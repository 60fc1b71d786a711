package storework

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

// drainBundles follows k's streams, and asks for slots for more.
func (w *Work) drainBundles(k *pb.Checkpoint) {
	for _, t := range w.tasks.All() {
		if writes(t, k) {
			if t.Moved().After(w.drainMoved) && t.Done() > 0 {
				w.drainMoved, w.drainWrote = t.Moved(), t.Moved()
			}
			if w.failedWrite.refutedBy(t, w.drainError) {
				w.drainError = ""
			}
		}
	}
	w.tasks.Offer(tasks.Drain, func(room tasks.Room) {
		if k.Record.Id == w.cat.Drain.Id {
			w.fillSlots(room, k)
		}
	})
}

func writes(t *tasks.Task, k *pb.Checkpoint) bool {
	return t.Kind == pb.Task_DRAIN && t.Checkpoint == k && !t.Ended()
}

func (w *Work) fillSlots(room tasks.Room, k *pb.Checkpoint) {
	running := map[int][]*tasks.Task{}
	for _, t := range w.tasks.All() {
		if writes(t, k) {
			running[t.Position] = append(running[t.Position], t)
		}
	}
	w.beginBundles(room, k, running)
	// A hedge spends the store's bandwidth twice, so it gets only a slot that nothing else can use, or else that of the stream which lags.
	for _, t := range slices.Clone(w.tasks.All()) {
		rivals := running[t.Position]
		if len(rivals) != 1 || rivals[0] != t || !w.streams.Lagging(t, w.tasks.All(), w.term.Now(), 2*w.fleet.Pace().Heartbeat, w.term.AttemptDeadline()) {
			continue
		}
		full := w.tasks.Busy() == w.tasks.SlotsInAll() && w.tasks.Busy() > 1
		yields := full && t.Done() < t.Bundle().Bytes/2 && !tasks.HeldBackByGateway(t, w.tasks.All(), w.term.Now())
		if n := w.drainer(k, t.Bundle(), rivals); yields && n != nil && !w.failedLately(n) {
			t.Node.NoteFailure(w.term.Now())
			w.tasks.End(t, nil)
		}
		if room.Free() {
			w.drainBundle(room, k, t.Position, rivals)
		}
	}
}

// beginBundles fills the free slots. A gateway that has none of its own nodes' bundles left takes those of which they are the other holder.
func (w *Work) beginBundles(room tasks.Room, k *pb.Checkpoint, running map[int][]*tasks.Task) {
	if !room.FreeForAny() {
		return
	}
	waiting := slices.DeleteFunc(slices.Clone(w.drainOrder(k)), func(position int) bool {
		return k.Written[position] || len(running[position]) > 0 || position == 0 && !w.mayDrainFirst(k)
	})
	waiting = w.tasks.InOrder(k, waiting)
	fill := func(pick func(*pb.Bundle) *fleet.Node) {
		free := room.FreeForAny()
		waiting = slices.DeleteFunc(waiting, func(position int) bool {
			if !free {
				return false
			}
			n := pick(k.Record.Bundles[position])
			if n != nil {
				w.startDrain(room, k, position, n)
				free = room.FreeForAny()
			}
			return n != nil
		})
	}
	levels := w.tasks.Levels()
	if w.fleet.Keepers.Only() { // any other node's stream would end with its release
		fill(func(b *pb.Bundle) *fleet.Node {
			if len(w.copies.OwnHolders(b)) == 0 {
				return nil
			} else if n := w.writer(k, b, nil); n != nil && n.Keeper() && room.FreeFor(n, levels[0]) {
				return n
			}
			return nil
		})
	}
	for _, level := range levels {
		fill(func(b *pb.Bundle) *fleet.Node {
			if n := w.writer(k, b, nil); n != nil && room.FreeFor(n, level) {
				return n
			}
			return nil
		})
	}
	if len(levels) == 1 {
		return
	}
	fill(func(b *pb.Bundle) *fleet.Node {
		for _, h := range w.copies.OwnHolders(b) {
			if n := h.Node; room.FreeFor(n, levels[0]) && n.ShouldDrain() && w.tasks.Rested(n, pb.Task_DRAIN, mostDrains(n)/drainsPerNode) && !w.failedLately(n) {
				return n
			}
		}
		return nil
	})
}

// drainOrder returns the positions by their bundles' IDs, which are random. In the
// record's order, all the streams would come from one rack and its partner.
func (w *Work) drainOrder(k *pb.Checkpoint) []int {
	if bundles := k.Record.Bundles; w.ordered != k.Record.Id {
		w.ordered, w.order = k.Record.Id, make([]int, len(bundles))
		for position := range w.order {
			w.order[position] = position
		}
		slices.SortFunc(w.order, func(a, b int) int { return cmp.Compare(bundles[a].Id, bundles[b].Id) })
	}
	return w.order
}

// drainBundle orders a holder that is not already at it to write one bundle.
func (w *Work) drainBundle(room tasks.Room, k *pb.Checkpoint, position int, rivals []*tasks.Task) {
	if n := w.writer(k, k.Record.Bundles[position], rivals); n != nil {
		w.startDrain(room, k, position, n)
	}
}

// writer returns the node that should write b, or nil.
func (w *Work) writer(k *pb.Checkpoint, b *pb.Bundle, rivals []*tasks.Task) *fleet.Node {
	n := w.drainer(k, b, rivals)
	if k.SingleCopy() && (len(rivals) > 0 || n != nil && w.failedLately(n)) || n != nil && w.holdersRefused(b) {
		return w.relay(b, n, rivals)
	}
	return n
}

func (w *Work) startDrain(room tasks.Room, k *pb.Checkpoint, position int, n *fleet.Node) {
	t := &tasks.Task{Kind: pb.Task_DRAIN, Node: n, Checkpoint: k, Position: position}
	t.Finish = func(report *pb.TaskReport) {
		switch {
		case report == nil || k.Written[position]:
		case report.Corrupt:
			w.copies.NoteRotten(k, t.Bundle().Id, t.Started())
		case report.Error != "":
			w.drainError = fmt.Sprintf("%s could not write a bundle: %s", n.Name(), report.Error)
			w.failedWrite.note(t, w.drainError, w.term.Now())
			w.streams = tasks.Streams{} // a store that has failed may come back at any speed
			if report.NoRoom {
				w.makeRoomInStore(k)
			} else if w.term.StoreError() == "" {
				fleet.Notes[refusal](n).at = w.term.Now()
			}
		default:
			w.term.Log(&pb.Entry{Op: &pb.Entry_Drained_{Drained: &pb.Entry_Drained{
				Id: k.Record.Id, Position: uint32(position), StoredBytes: report.StoredBytes, StoreStreams: uint32(w.tasks.BestSlots()),
			}}})
			w.drainMoved, w.drainWrote, w.drainError, w.writers[t.Bundle().Id] = w.term.Now(), w.term.Now(), "", n
			w.failedWrite, *fleet.Notes[refusal](n) = failedWrite{}, refusal{}
			w.streams.Finished(t, w.term.Now())
			w.heldUp, w.streamed = w.heldUp+time.Duration(report.SlowdownUs)*time.Microsecond, w.streamed+w.term.Since(t.Started())
			for _, rival := range w.tasks.All() {
				if rival.Kind == pb.Task_DRAIN && rival.Checkpoint == k && rival.Position == position {
					w.tasks.End(rival, nil)
					if rival != t && rival.Started().Before(t.Started()) {
						rival.Node.NoteFailure(w.term.Now()) // overtaken, so others go first next time
					}
				}
			}
		}
	}
	room.Start(t)
}

// drainer prefers the bundle's own, which is mostly its owner, so that every node has one to drain, and then the least busy holder.
func (w *Work) drainer(k *pb.Checkpoint, b *pb.Bundle, rivals []*tasks.Task) *fleet.Node {
	var best *fleet.Node
	// A donor's stream ends with its release.
	arrived := slices.ContainsFunc(w.copies.OwnHolders(b), func(h copies.Held) bool { return !w.failedLately(h.Node) })
	crowd := w.crowdingDomain()
	if !slices.ContainsFunc(w.copies.OwnHolders(b), func(h copies.Held) bool { return h.Node.Domain() != crowd && !w.failedLately(h.Node) }) {
		crowd = ""
	}
	for _, h := range w.copies.Holders(b) {
		n := h.Node
		if n.Domain() == crowd || arrived && !n.ShouldDrain() || !w.tasks.Rested(n, pb.Task_DRAIN, mostDrains(n)) || len(rivals) > 0 && rivals[0].Node == n {
			continue
		} else if n.Name() == w.copies.Drainer(k, b) && !w.failedLately(n) && !n.Keeper() {
			return n
		}
		if best == nil || cmp.Or(w.lastTrouble(n).Compare(w.lastTrouble(best)), len(w.tasks.Of(n))-len(w.tasks.Of(best))) < 0 {
			best = n
		}
	}
	return best
}

// mostDrains is how many bundles n may write at once. Keepers are few, and must still fill the store.
func mostDrains(n *fleet.Node) int {
	if n.Keeper() {
		return sizing.KeeperDrains
	}
	return drainsPerNode
}

// crowdingDomain returns the domain that has all slots but one, if any. The last goes to another, or nothing would show that its path is slow.
func (w *Work) crowdingDomain() (domain string) {
	if busy := w.tasks.Busy(); busy < 2 || busy+1 != w.tasks.SlotsInAll() {
		return ""
	}
	for _, t := range w.tasks.All() {
		if t.Kind == pb.Task_DRAIN && !t.Ended() && !t.Held() {
			if domain = cmp.Or(domain, t.Node.Domain()); domain != t.Node.Domain() {
				return ""
			}
		}
	}
	return domain
}

// relay returns a node that has failed less lately than best, which may be nil, to drain a bundle that it reads from a holder. Those may have no way to the store.
func (w *Work) relay(b *pb.Bundle, best *fleet.Node, rivals []*tasks.Task) *fleet.Node {
	const tries = 4
	live := w.fleet.Live()
	for i := range uint64(min(tries, len(live))) {
		n := live[(b.Id+i)%uint64(len(live))] // IDs are random
		if w.tasks.Rested(n, pb.Task_DRAIN, drainsPerNode) && (len(rivals) == 0 || rivals[0].Node != n) && (best == nil || w.lastTrouble(n).Before(w.lastTrouble(best))) {
			best = n
		}
	}
	return best
}

// refusal is when a node last could not write a bundle to a store that was neither full nor down, unless it has written one since.
type refusal struct{ at time.Time }

// holdersRefused reports whether that is so of every holder of b.
func (w *Work) holdersRefused(b *pb.Bundle) bool {
	return !slices.ContainsFunc(w.copies.Holders(b), func(h copies.Held) bool {
		return w.term.Since(fleet.Notes[refusal](h.Node).at) > w.term.AttemptDeadline()
	})
}

// failedLately reports whether a task of n failed or was overtaken within the last few drains.
func (w *Work) failedLately(n *fleet.Node) bool {
	return w.term.Since(w.lastTrouble(n)) < max(3*w.lastDrain, w.term.AttemptDeadline())
}

// lastTrouble is now for a sick node.
func (w *Work) lastTrouble(n *fleet.Node) time.Time {
	if w.fleet.Sick(n) {
		return w.term.Now()
	}
	return n.LastFailure()
}
