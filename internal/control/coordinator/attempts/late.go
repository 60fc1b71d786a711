package attempts

import (
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/format/pb"
)

// A node is late if its bundle takes lateFactor times the median, and lateMargin more.
const (
	lateFactor = 3
	lateMargin = 5 * time.Second
	// backlogFactor is for the time at work on one bundle. Where all links are thin, a healthy node that shares one takes over three times the median.
	backlogFactor = 6
)

// lateAfter returns how long each node may take over an attempt, going by the quickest of so many parts of the nodes. It is nil while those are not ready.
func (at *Attempts) lateAfter(t *timeline, ready map[*fleet.Node]time.Duration, parts int, margin time.Duration) func(*fleet.Node) time.Duration {
	middle := (max(len(at.runs.Parts()), len(ready)) - 1) / parts
	if len(ready) <= middle {
		return nil
	}
	// Even a state of zeros has to be read, so packing well makes no node more than nine times as quick.
	toSend := func(n *fleet.Node) int64 { return t.packed[n] + n.StateBytes()/8 }
	byState, bySending := overMedian(ready, (*fleet.Node).StateBytes), overMedian(ready, toSend)
	median := slices.Sorted(maps.Values(ready))[middle]
	return func(n *fleet.Node) time.Duration {
		// A spare would be no quicker with ranks that have more bytes, or whose bytes pack less well.
		usual := time.Duration(float64(median) * max(1, byState(n), bySending(n)))
		return max(lateFactor*usual, usual+margin)
	}
}

// overMedian returns how many times the size of most of these nodes a node's is. Of two middle ones it takes the lower, as the times do.
func overMedian(nodes map[*fleet.Node]time.Duration, size func(*fleet.Node) int64) func(*fleet.Node) float64 {
	var sizes []int64
	for n := range nodes {
		sizes = append(sizes, size(n))
	}
	slices.Sort(sizes)
	return func(n *fleet.Node) float64 { return float64(size(n)) / float64(max(1, sizes[(len(sizes)-1)/2])) }
}

// waitForPartners returns for how much of took n was sealed, and a diskless partner was not. That one takes copies only after its own snapshot.
func (t *timeline) waitForPartners(n *fleet.Node, partners []*fleet.Node, took time.Duration) (wait time.Duration) {
	sealed := func(n *fleet.Node) time.Duration {
		if when, known := t.sealed[n]; known {
			return min(when, took)
		}
		return took
	}
	for _, p := range partners {
		if p.Hello().Diskless && p.StateBytes() > 0 {
			wait = max(wait, sealed(p)-sealed(n))
		}
	}
	return wait
}

// noteLate counts the commits in a row that each node has held up. A short delay counts if it cost a checkpoint.
func (at *Attempts) noteLate(t *timeline) {
	margin := lateMargin
	if t.costly {
		margin = 4 * at.fleet.Pace().Lag
	}
	limit := at.lateAfter(t, t.ready, 2, margin)
	median := middle(slices.Collect(maps.Values(t.ready)))
	// In a backlog every node's time includes the wait for the laggard's earlier saves, so they are also compared by the time at work.
	// Short delays add up there, so those count once the saves are late.
	workLimit := at.lateAfter(t, t.served, 2, 4*at.fleet.Pace().Lag)
	usualWork := middle(slices.Collect(maps.Values(t.served)))
	for n, took := range t.ready {
		wait := t.waitForPartners(n, at.roles.FirstPartners(n), took)
		took -= wait
		save := timedSave{took, median, n.StateBytes(), t.progress[n] - n.StateBytes()}
		queued := took > lateMargin && t.ready[n] > t.served[n]
		slowAtWork := queued && workLimit != nil && t.served[n]-wait > workLimit(n)+(backlogFactor-lateFactor)*usualWork
		late := limit != nil && (took > limit(n) || at.paces.slowerThanUsual(n, save))
		if n.CountLate(); !late && !slowAtWork {
			n.Forgive()
			at.paces.noteTimely(n, save)
		}
	}
}

// noteUnsent looks for nodes whose copies do not move at all, though every rank has called and there is room. They get a further partner.
// If they are few, each two whiles then count against them, as a job that waits for that save makes no further call that could count.
func (at *Attempts) noteUnsent(a *Attempt, room Room) {
	t, while := a.times, max(lateMargin, at.fleet.ReconnectTime())
	still := min(at.term.Since(t.stirred), at.term.Since(t.oldest))
	if still < while || !at.Held(a) || at.needsStore(a) {
		return
	}
	unsent := at.unsent(a)
	counts := min(still, at.term.Since(t.blamed)) >= 2*while && 2*len(unsent) < len(a.pieces)
	for _, p := range unsent {
		if room.FullFor(p, t.called) != nil {
			continue
		}
		if at.roles.NoteWalled(p.Node, 2*while); counts {
			p.Node.CountLate()
			t.blamed = at.term.Now()
		}
	}
}

// noteSkipped counts a skip against its cause. While an earlier call is open, any node may run
// out of room first, so the cause is whoever holds that call up.
func (at *Attempts) noteSkipped(a *Attempt, skip *pb.Skip, room Room) {
	if !skip.ForWantOfRoom() {
		return
	}
	if len(at.attempts) == 0 {
		if n := at.fleet.Named(skip.Node); skip.Shortage != pb.Skip_DISK || hasWorseDisk(n, at.fleet.Live()) {
			at.noteLoneSkip(a, n)
		}
		return
	}
	t := at.timelines[at.attempts[0].seq]
	t.costly = true
	limit := at.lateAfter(t, t.ready, 2, lateMargin)
	// One save counts again only for a further delay that would itself be late. On slow links, a few seconds are chance.
	if limit == nil || at.term.Since(t.blamed) < lateMargin+lateFactor*middle(slices.Collect(maps.Values(t.ready))) {
		return
	}
	cramped := map[*fleet.Node]bool{}
	for _, p := range at.attempts[0].pieces {
		cramped[p.Node] = cramped[p.Node] || room.FullFor(p, t.called) != nil
	}
	for _, n := range at.WaitingFor(at.attempts[0]) {
		took := at.term.Since(t.called)
		if took-t.waitForPartners(n, at.roles.FirstPartners(n), took) > limit(n) && (!cramped[n] || n.DiskTrouble()) {
			n.CountLate()
			t.blamed = at.term.Now()
		}
	}
}

// hasWorseDisk reports whether another node's would hold more. If not, what the job keeps would fill a spare's too.
func hasWorseDisk(n *fleet.Node, others []*fleet.Node) bool {
	room := func(n *fleet.Node) int64 { return n.Up().GetReport().GetUsage().GetDiskCap() }
	return n != nil && (n.DiskTrouble() || slices.ContainsFunc(others, func(m *fleet.Node) bool { return room(m)-room(n) > n.StateBytes() }))
}

// noteLoneSkip counts a skip against a node that had no room, though it waited for nobody and the others had some.
func (at *Attempts) noteLoneSkip(a *Attempt, n *fleet.Node) {
	others := slices.DeleteFunc(slices.Clone(a.pieces), func(p Piece) bool { return p.Node == n })
	shared := slices.ContainsFunc(others, func(p Piece) bool { return p.Skip != nil })
	// A spare would have no more room for ranks that have more bytes.
	if n == nil || !slices.ContainsFunc(at.runs.Parts(), func(p runs.Part) bool { return p.Node != n && p.StateBytes >= n.StateBytes() }) {
		return
	}
	// Nor for the copies that the job has to keep, which are what fills a diskless node that can hold its snapshot.
	if room := n.MemoryRoom(); room > 0 && (sizing.Job{State: n.StateBytes(), Diskless: true}).Least(sizing.ThroughStore) <= room {
		return
	}
	last := fleet.Notes[loneSkip](n)
	if !shared && (len(others) > 0 || n.DiskTrouble()) && at.confirmer.FirstUnsavedSeq() > a.seq && at.term.Since(last.counted) >= 4*at.fleet.Pace().Lag {
		n.CountLate()
		last.counted = at.term.Now()
	}
}

// loneSkip is when a skip of a node's own last counted against it.
type loneSkip struct{ counted time.Time }
