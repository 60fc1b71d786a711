// Package collect applies retention and makes room, and so decides when anything may be deleted.
package collect

import (
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/attempts"
	"halyard.example/kedge/internal/control/coordinator/confirm"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/restores"
	"halyard.example/kedge/internal/control/coordinator/roles"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/control/coordinator/storework"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// Collector decides what stays, on the nodes and in the store.
type Collector struct {
	cat       catalog.Catalog
	term      *term.Term
	fleet     *fleet.Fleet
	roles     *roles.Roles
	copies    *copies.Copies
	confirmer *confirm.Confirmer
	runs      *runs.Runs
	work      *storework.Work
	attempts  *attempts.Attempts
	restores  *restores.Restores

	kept       catalog.Retention
	toldLonger bool // that the store's rule is longer

	inDoubt     bool                 // no copy is dropped that is not accounted for
	toldAll     bool                 // see wasToldAll
	collected   map[call]bool        // by this leader, of earlier runs or before the epoch had saved
	expired     map[uint64]bool      // the bundles that the nodes then had of earlier epochs' ones
	secure      map[call]bool        // as of the last Review
	lasting     map[call]bool        // likewise
	missingPins []*pb.PinnedCall     // whose copies stay, though they are of no checkpoint here
	mayBePins   bool                 // so do those of unknown runs, since a rollback was to pin whatever it left
	begunHere   map[string]bool      // the runs that have begun in this epoch before its first save, and so have no record elsewhere
	callsMade   map[string]uint64    // by run; see noteCallsMade
	callsNoted  int                  // changes of that
	strays      map[string]time.Time // by run: when its copies may go
	straysGone  int                  // that have been forgotten
	straysSwept time.Time

	gate gate
	roomState
	sweepState
}

// New returns the Collector of a new leader.
func New(
	tm *term.Term, fl *fleet.Fleet, ro *roles.Roles, cp *copies.Copies, wi *confirm.Confirmer,
	ru *runs.Runs, wk *storework.Work, at *attempts.Attempts, rs *restores.Restores,
) *Collector {
	co := &Collector{
		cat: tm.Catalog(), term: tm, fleet: fl, roles: ro, copies: cp,
		confirmer: wi, runs: ru, work: wk, attempts: at, restores: rs,
	}
	co.collected, co.strays, co.sweepDue = map[call]bool{}, map[string]time.Time{}, true
	co.expired, co.callsMade, co.begunHere = map[uint64]bool{}, map[string]uint64{}, map[string]bool{}
	co.hung = map[string]hang{}
	co.gate = gate{co, map[uint64]*departure{}, map[uint64]*departure{}, map[uint64]bool{}}
	co.term.ForEachRun(func() { co.roomState = roomState{shed: map[uint64]bool{}, trusted: map[uint64]bool{}} })
	return co
}

// Step applies retention, and works out which bundles stay on the nodes. It takes the checkpoints that a verify is reading.
func (co *Collector) Step(verifying []uint64) {
	// Until the store log has a reset, a later epoch would go on from what the nodes hold.
	if co.fleet.JudgeBehind() || co.cat.Stored.ResetAt != co.cat.Next.ResetAt {
		co.copies.KeepAll()
		return
	} else if !co.cat.Recalled {
		return
	}
	co.copies.LearnVersions()
	co.holdClean()
	if entry := co.cat.History().NarrowUnknownPins(); entry != nil {
		co.term.Log(entry)
	}
	co.extendRule()
	if entry := co.cat.Policy().Unthinning(); entry != nil {
		co.term.Log(entry)
	}
	retention := co.retention(verifying)
	co.fitRecords(retention.Local)
	co.kept = retention
	co.thinDrain()
	for _, id := range retention.Collect {
		k := co.cat.Find(id)
		leave, ok := co.Dispensable(checkpoint{k})
		if !ok {
			retention.Local[id] = true
			continue
		}
		if !co.cat.HasSaved || co.cat.Run.GetId() != k.Record.RunId {
			co.collected[callOf(k)] = true
		}
		for _, b := range k.Record.Bundles {
			if co.cat.Inherited(id) && len(co.copies.Of(b.Id)) > 0 {
				co.expired[b.Id] = true
			}
		}
		if k.Dir != "" {
			co.sweepDue = true
			co.unswept++
		}
		co.term.Log(leave.entry())
	}
	local := maps.Clone(retention.Local)
	co.gate.showWaiting(local)
	co.makeRoom(local)
	co.gate.guard(retention.Local, local)
	co.copies.KeepOnly(local, co.lackedByStore())
	co.gate.makeWay()
	co.gate.followSqueezes()
	co.toldAll = co.wasToldAll()
	co.inDoubt, co.missingPins, co.mayBePins = co.fleet.RecordsMayBeAway() && !co.toldAll, co.cat.MissingPins(), co.cat.History().PinsUnknown()
	if run := co.cat.Run; run != nil && run.Origin == run.Number && !co.cat.HasSaved {
		co.begunHere[run.Id] = true
	}
	co.noteCallsMade()
	forgetStrays(co)
}

// forgetStrays drops the runs whose time is up, and of which no node lists a copy any more.
func forgetStrays(co *Collector) {
	if len(co.strays) == 0 || co.term.Since(co.straysSwept) < timing.Sweep {
		return
	}
	held := map[string]bool{}
	for _, n := range co.fleet.All() {
		for _, h := range n.Up().GetReport().GetHoldings() {
			held[h.Run] = true
		}
	}
	before := len(co.strays)
	maps.DeleteFunc(co.strays, func(run string, due time.Time) bool { return !held[run] && co.term.Now().After(due) })
	co.straysGone, co.straysSwept = co.straysGone+before-len(co.strays), co.term.Now()
}

// restMayCome reports whether nodes that have just begun to join, or that k names and are away, may make it whole.
func (co *Collector) restMayCome(k *pb.Checkpoint) bool {
	away := func(name string) bool { return co.fleet.Named(name) == nil || !co.fleet.Named(name).Live() }
	return slices.ContainsFunc(co.fleet.Live(), func(n *fleet.Node) bool { return co.term.Since(n.Changed()) < co.term.RestoreWait() }) ||
		co.copies.AnyCopy(k) && slices.ContainsFunc(k.Record.Bundles, func(b *pb.Bundle) bool { return slices.ContainsFunc(b.Holders, away) })
}

// lackedByStore returns the bundles for want of which durable checkpoints are lost. A release does not cover
// them, since a node that was away then may bring the last good copy.
func (co *Collector) lackedByStore() map[uint64]bool {
	lacking := map[uint64]bool{}
	for _, k := range co.cat.Checkpoints {
		if !k.Lost() || !k.InStore() || co.shed[k.Record.Id] {
			continue
		}
		for position, b := range k.Record.Bundles {
			if b.Id == k.Health.LostBundle || catalog.IsBad(k, position) {
				lacking[b.Id] = true
			}
		}
	}
	return lacking
}

// stays reports whether a copy is of a checkpoint that stays on the nodes.
func (co *Collector) stays(h *pb.Holding) bool {
	return co.copies.IsNeeded(h.Bundle) || co.copies.IsLacking(h.Bundle) || co.copies.Summaries.MayInclude(h) ||
		slices.ContainsFunc(co.missingPins, func(p *pb.PinnedCall) bool { return p.RunId == h.Run && p.Seq == h.Seq })
}

// garbage reports whether a copy is of no checkpoint that stays on the nodes,
// and of no attempt that could still commit.
func (co *Collector) garbage(h *pb.Holding) bool {
	if !co.copies.Retaining() || co.stays(h) || co.inDoubt && !co.accountedFor(h) {
		return false
	}
	if run := co.cat.Running(); run.GetId() == h.Run {
		return h.Seq <= run.SettledSeq || co.cat.Outcome(h.Seq) != nil || co.expired[h.Bundle] || co.copies.CommittedBundle(h.Bundle) != nil // an earlier run may have had the ID
	}
	if co.cat.Ended(h.Run) {
		return co.confirmer.RunConfirmed() // until then, a later epoch may be saving the very run that this one has ended
	}
	// Until a run has begun, a late node may yet bring a record that names the copy.
	if co.cat.Run == nil && co.cat.Released == 0 && !co.toldAll || co.mayBePin(h) || co.runs.IsReported(h.Run) {
		return false
	}
	if co.cat.Run != nil && co.confirmer.RunConfirmed() && co.copies.CommittedBundle(h.Bundle) != nil { // it is no stray
		return true
	}
	due, seen := co.strays[h.Run]
	if !seen {
		due = co.term.Now().Add(timing.Stray)
		co.strays[h.Run] = due
	}
	return co.term.Now().After(due)
}

// call is how a node's copies name their checkpoint. A rollback has its source's.
type call struct {
	run string
	seq uint64
}

func callOf(k *pb.Checkpoint) call { return call{k.Record.RunId, k.Record.Seq} }

// ForgetAbsent drops members that stay away once nothing waits for their copies.
// Until the store log knows that this epoch has saved, they may hold a newer checkpoint than it knows of.
func (co *Collector) ForgetAbsent() {
	if !co.cat.HasSaved || co.cat.HasDonors() || !co.fleet.AnyAbsent() || !co.copies.Retaining() || co.confirmer.LeavesUnstored() || co.fleet.IdleHalf() {
		return
	}
	newest, _ := co.cat.Choose(co.copies.Whole)
	for _, k := range co.cat.Checkpoints {
		// No restore waits for an old pin or one of the rule's, and it is whole again if its nodes ever return.
		oldPin := (co.cat.Pinned(k.Record.Id) || co.kept.Owes(k.Record.Id)) && k.Record.Id < newest.GetRecord().GetId()
		awaited := k.Saved() && !k.Lost() && !k.PassedOver && !co.copies.Whole(k) && !oldPin
		// Once they are forgotten, damage to a copy that has no twin yet would count as a loss.
		if awaited || co.copies.IsLocal(k.Record.Id) && !co.BeyondRepair(k) && len(co.copies.HealthOf(k).Short()) > 0 {
			return
		}
	}
	co.fleet.Forget(func(n *fleet.Node) bool { return co.term.Since(n.Changed()) > 2*co.term.RestoreWait() })
}

// HoldsUnneeded reports whether n has a copy that it is about to drop.
func (co *Collector) HoldsUnneeded(n *fleet.Node) bool {
	return slices.ContainsFunc(n.Up().Report.GetHoldings(), func(h *pb.Holding) bool {
		return !co.stays(h) && !co.mayBePin(h) && (!co.inDoubt || co.accountedFor(h))
	})
}
