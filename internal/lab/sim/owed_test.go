package sim

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// noteOwed takes in the pinned calls that a leader has let return.
func (w *world) noteOwed(r *run, o *pb.RunOrders) {
	for _, seq := range o.OwedPins {
		if c := r.calls[seq-1]; !c.owed {
			w.logf("%s may return from its pinned call %d", r.id, seq)
			c.owed, w.debts = true, append(w.debts, c)
			checkRecorded(w, c, slices.Contains(o.UnrecordedPins, seq))
		}
	}
}

func (c *call) listedIn(pins []*pb.PinnedCall, missed []*pb.MissedPin) bool {
	return slices.ContainsFunc(pins, func(p *pb.PinnedCall) bool { return p.RunId == c.run.id && p.Seq == c.seq }) ||
		slices.ContainsFunc(missed, func(m *pb.MissedPin) bool { return m.RunId == c.run.id && m.Seq == c.seq })
}

// excused reports whether a reset, or the loss of a disk, may have taken all word of a call.
func excused(w *world, c *call) bool {
	return !c.at.After(w.resetAt) || !c.at.After(w.amnesia) || !c.at.After(w.reverted)
}

// checkRecorded requires that a power cut to all nodes would not take all word of a pinned call that returns now.
// Unless the call is told that it is unrecorded, that word must be in the store log.
func checkRecorded(w *world, c *call, told bool) {
	settleDebts(w, w.ledger())
	onDisk := told && slices.ContainsFunc(w.nodes, func(n *node) bool { return c.listedIn(n.notices.GetPins(), n.notices.GetMissed()) })
	if slices.Contains(w.debts, c) && !onDisk && !excused(w, c) {
		w.violate("the pinned call %d of %s returned before it was recorded", c.seq, c.run.id)
	}
}

// settleDebts lets go of the owed pins that the store log lists, as saved or as missed.
func settleDebts(w *world, stored *pb.Ledger) {
	w.debts = slices.DeleteFunc(w.debts, func(c *call) bool { return c.listedIn(stored.PinnedCalls, stored.MissedPins) })
}

// checkDebts requires that the store log has heard of every owed pin, once the faults are over.
func checkDebts(w *world, healed time.Time) {
	settleDebts(w, w.ledger())
	for _, c := range w.debts {
		if c.at.Before(healed) && !excused(w, c) {
			w.violate("the pinned call %d of %s returned, but the store log lists it neither as saved nor as missed", c.seq, c.run.id)
		}
	}
}
