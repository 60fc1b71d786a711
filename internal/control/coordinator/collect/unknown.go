package collect

import (
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// A copy that no record accounts for may be of the job's newest checkpoint, or of a pin, whose record is on nodes that are away.
// Frozen nodes look like dead ones, so lack of room never decides against it. The first kind goes once the job has saved again.
// Both go if the job lacks room after the operator has rolled it back.

const unknownWayOn = "bring the absent nodes back, spread the ranks over more nodes, " +
	"or give those copies up with a `kedge rollback` to the newest checkpoint, while the agents run"

// wasToldAll reports whether keepers know of every checkpoint that an epoch which had saved knew of. That takes the place of a run
// and a save of their own, which never come. Their disks would otherwise stay full of what earlier allocations have left there.
func (co *Collector) wasToldAll() bool {
	h := co.cat.Next.Handover
	return co.fleet.Keepers.Only() && h.GetSaved() && !h.Unasked && co.fleet.Gathered() && !co.cat.History().LacksHanded()
}

// accountedFor reports whether a copy is known to be of no checkpoint that this epoch has yet to hear of.
func (co *Collector) accountedFor(h *pb.Holding) bool {
	if run := co.cat.Run; run != nil && run.Id == h.Run && run.Origin == run.Number {
		return true
	} else if co.begunHere[h.Run] {
		return true
	} else if h.Thinned { // newer saves had pushed it out
		return true
	} else if made, known := co.callsMade[h.Run]; known && h.Seq > made && !h.Synced {
		return true
	}
	// No restore goes behind a secure checkpoint, and a pin would have left a notice.
	return co.copies.CommittedBundle(h.Bundle) != nil || co.collected[call{h.Run, h.Seq}] ||
		slices.ContainsFunc(co.cat.Checkpoints, func(k *pb.Checkpoint) bool {
			return k.Record.RunId == h.Run && k.Record.Seq > h.Seq && catalog.Secure(k) && !k.PassedOver
		})
}

// noteCallsMade takes in how far each run had come on its slowest node. No earlier epoch can have committed a later call,
// which lacks that node's bundle. That frees only memory: a copy on a disk may be older than the agents, and of a namesake run.
func (co *Collector) noteCallsMade() {
	if !co.inDoubt && !co.mayBePins {
		return
	}
	for _, n := range co.fleet.Live() {
		last := n.Up().GetReport().GetLastCall()
		if made, known := co.callsMade[last.GetRun()]; last != nil && (!known || last.Seq < made) {
			co.callsMade[last.Run] = last.Seq
			co.callsNoted++
		}
	}
}

// HoldsUnknown reports whether n has a copy that stays only because its record may be away.
func (co *Collector) HoldsUnknown(n *fleet.Node) bool {
	return slices.ContainsFunc(n.Up().Report.GetHoldings(), func(h *pb.Holding) bool { return !co.stays(h) && !co.accountedFor(h) })
}

// mayBePin reports whether a copy may be of a checkpoint that a rollback was to pin, and whose record has yet to come.
func (co *Collector) mayBePin(h *pb.Holding) bool {
	if !co.mayBePins || co.cat.Run.GetId() == h.Run || co.cat.Ended(h.Run) {
		return false
	}
	return !co.stays(h) && !co.accountedFor(h) && !co.cat.History().RanSincePins(h.Run)
}

func (co *Collector) mayHoldNewest(n *fleet.Node) bool { return co.inDoubt && co.HoldsUnknown(n) }

func (co *Collector) mayHoldPin(n *fleet.Node) bool {
	return slices.ContainsFunc(n.Up().Report.GetHoldings(), co.mayBePin)
}

// RestoreAdvice implements restores.Room.
func (co *Collector) RestoreAdvice(n *fleet.Node) string {
	if !co.mayHoldNewest(n) && !co.mayHoldPin(n) {
		return ""
	}
	return "; it keeps copies that may be of a newer or a pinned checkpoint, so " + unknownWayOn
}

// giveUpUnknown reports whether it has let such copies on these nodes go, as it does only after the operator's rollback.
// Those that may be of the newest checkpoint go once the store log has passed that over.
func (co *Collector) giveUpUnknown(nodes ...*fleet.Node) bool {
	switch {
	case !co.cat.History().LeftUnknown():
		return false
	case slices.ContainsFunc(nodes, co.mayHoldNewest) && !catalog.PassedOverUnknown(co.cat.Next):
		co.term.Log(co.cat.PassOverUnknown())
	case slices.ContainsFunc(nodes, co.mayHoldPin) && co.cat.History().PinsUnknown():
		co.term.Log(co.cat.History().GiveUpUnknownPins())
	default:
		return false
	}
	co.term.Event(&pb.Event{Kind: "lost", Detail: "the job has no room, and has been rolled back, " +
		"so the nodes drop copies from an earlier allocation whose record no node has brought"})
	return true
}

// spareUnknown has the next call saved through the store, which needs no disk and no partner's memory.
func (co *Collector) spareUnknown() {
	if co.term.StoreError() != "" {
		return
	} else if co.pastDisk && co.roles.Cramped() {
		co.attempts.LeaveToStore()
		return
	}
	co.pastDisk, co.crampedBy = true, nil
	co.roles.Cramp(true)
	co.copies.Invalidate()
	co.attempts.LeaveToStore()
	co.term.Event(&pb.Event{Kind: "keep", Detail: "copies from an earlier allocation fill the nodes, and may be of a newer or a pinned checkpoint, " +
		"so the next one is saved through the store; if that finds no room either, " + unknownWayOn})
}

// tellOfUnknownPins says once in a run why a job that keeps its drains busy has less room than it should.
func (co *Collector) tellOfUnknownPins() {
	if !co.toldOfPins && slices.ContainsFunc(co.fleet.Live(), co.mayHoldPin) {
		co.toldOfPins = true
		co.term.Event(&pb.Event{Kind: "keep", Detail: "the nodes lack room, and keep copies that a rollback with --pin-newer may have meant to pin; " + unknownWayOn})
	}
}
