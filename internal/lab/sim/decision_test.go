package sim

import (
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// checkDecision holds an entry to what its leader knew. Faults excuse a loss, so
// a check of outcomes alone would forgive a leader that had taken a risk.
func checkDecision(w *world, l *leader, entry *pb.Entry) {
	cat := l.group.cat
	checkThinning(w, l, entry.GetUpkeep().GetThin())
	checkFork(w, l, entry)
	checkGivingWay(w, l, entry.GetEvent())
	checkRoster(w, l, entry)
	checkHoldersKnown(w, cat.Stored, cat.Find(entry.GetSave()).GetRecord())
	short := func(b *pb.Bundle) bool {
		return l.domains(owns(b)) < 2 || l.inOneRow(owns(b)) || l.domains(holds(b, true)) == 0 && !w.node(b.Holders[0]).diskless
	}
	if op := entry.GetCommit(); op != nil && op.CopyOf == 0 {
		for _, b := range op.Record.Bundles {
			w.short[b.Id] = short(b)
		}
	}
	// A commit that was left to the store may be saved in the usual way after all, if it now has the copies that any commit needs.
	if op := entry.GetViaStore(); op != nil && !op.Lone && !op.Off && w.fact(op.Id).lone {
		w.fact(op.Id).lone = slices.ContainsFunc(cat.Find(op.Id).Record.Bundles, short)
	}
	if id := entry.GetSave(); id != 0 && l.domains(keeps(id)) < 2 {
		w.violate("checkpoint %d was saved without its record in two domains", id)
	} else if id != 0 && l.inOneRow(keeps(id)) {
		w.violate("checkpoint %d was saved without its record in two rows", id)
	} else if id != 0 && w.fact(id).lone {
		w.violate("checkpoint %d was saved without two domains and a synced copy", id)
	}
	lost := entry.GetUpkeep().GetLose().GetId()
	if k := cat.Find(lost); k != nil && !k.PassedOver && !w.fact(k.Record.Id).excused && intactInStore(w, k) {
		w.violate("checkpoint %d was given up, though the store has all of it", k.Record.Id)
	}
	if k := cat.Find(lost); k != nil && slices.ContainsFunc(bundlesOf(w, k), func(b *pb.Bundle) bool { return rottedOn(w, cat.Members, b.Id) }) {
		w.fact(k.Record.Id).excused = true
	}
	for _, g := range w.groups {
		if _, activates := entry.Op.(*pb.Entry_Activate); activates && g.cat.Epoch() < cat.Epoch() && g.superseded.IsZero() {
			g.superseded, g.lastVersion = w.now, g.cat.Version
		}
	}
	if k := cat.Find(entry.GetSave()); k != nil && !l.group.superseded.IsZero() && k.Version > l.group.lastVersion {
		w.violate("checkpoint %d was committed and saved while a later epoch served", k.Record.Id)
	}
	if choice := entry.GetChoose(); choice.GetId() != 0 && cat.Round(choice.Round) == nil && cat.Find(choice.Id).PassedOver {
		w.violate("checkpoint %d was chosen after the job had gone on without it", choice.Id)
	}
	if choice := entry.GetChoose(); choice != nil && cat.Round(choice.Round) == nil {
		checkNotBuried(w, l, choice.Id, "chosen")
	}
	// A pin, a rollback's source or one that keeps the donors still goes to the store if it was passed over, but no restore may then have to reach it.
	if k := cat.Find(entry.GetManifest()); !k.GetPassedOver() {
		checkNotBuried(w, l, entry.GetManifest(), "made the floor")
	} else if !cat.Pinned(k.Record.Id) && k != cat.RollbackSource() && (!cat.HasDonors() || !w.fact(k.Record.Id).donated) {
		w.violate("checkpoint %d was made durable, though it was passed over and is not pinned", k.Record.Id)
	} else {
		w.fact(k.Record.Id).forStudy = true
	}
	if id := entry.GetRelease(); id != 0 {
		if w.released = id; w.ledger().Floor < id && w.ledger().ResetAt < id {
			w.violate("the copies up to %d were released before it was durable", id)
		}
		for _, f := range w.facts {
			f.passed = f.passed || f.id < id
		}
	}
	if chosen := entry.GetKeepers(); chosen != nil {
		w.ending.checkKeepers(l, chosen)
	}
	if entry.GetReleaseDonors() {
		checkRelease(w, l)
	}
	if entry.GetBegin() != nil && cat.Cession != nil {
		w.violate("a run began in epoch %d, which has handed the job over", cat.Epoch())
	}
	if entry.GetWitnessed() {
		checkWitnesses(w, l)
	}
	awaited := cat.Members
	if id := cat.Next.Handover.GetNewest(); id != 0 && !cat.History().LacksHanded() { // the old nodes have nothing newer
		awaited = catalog.Present(awaited)
	}
	if entry.GetRecalled() && cat.Next.Job != "" && len(l.heard) < len(awaited) && w.now.Sub(l.group.founded).Milliseconds() < w.settings.RestoreWaitMs {
		w.violate("epoch %d did not wait for the records of absent nodes", cat.Epoch())
	}
	if id := entry.GetCollect(); id != 0 {
		newer, durable := 0, 0
		for _, k := range cat.Checkpoints {
			if k.Record.Id > id && w.counts(l, k) {
				if newer++; k.Durable() {
					durable++
				}
			}
		}
		cleaned := id < cat.Released && !cat.Find(id).Durable()
		if newer < int(w.settings.Keep) && !cleaned || cat.Find(id).Durable() && durable < int(w.settings.KeepDurable) || cat.Pinned(id) || id == cat.Drain.Id || id == cat.Run.GetChosen() {
			w.violate("checkpoint %d was collected, with %d good ones after it, %d of them durable (pinned: %v)", id, newer, durable, cat.Pinned(id))
		}
		checkLogged(w, cat, id)
		w.fact(id).expired = true
	}
}

// checkSurplus holds an order to drop a spare copy to what its leader knew of the other copies.
func checkSurplus(w *world, l *leader, n *node, bundle uint64) {
	elsewhere := func(synced bool) int {
		return l.domains(func(up *pb.Up) bool { return up != l.heard[n] && holds(&pb.Bundle{Id: bundle}, synced)(up) })
	}
	if elsewhere(false) >= int(w.settings.Copies) && (elsewhere(true) > 0 || n.diskless) {
		return
	}
	for _, f := range w.needing(bundle) {
		if w.spare(n, f, bundle) {
			w.violate("%s was told to drop a bundle of checkpoint %d, though its leader knew of too few other copies", n.name, f.id)
		}
	}
}

// rottedOn reports whether the members have the bundle in two domains, and only rotten.
// A node that was forgotten after its repair may still have it whole, but is owed no wait.
func rottedOn(w *world, members []*pb.Member, bundle uint64) bool {
	domains := map[string]bool{}
	for _, n := range w.nodes {
		if c, has := n.copies[bundle]; has && slices.ContainsFunc(members, func(m *pb.Member) bool { return m.Name == n.name }) {
			if !c.corrupt {
				return false
			}
			domains[n.domain] = true
		}
	}
	return len(domains) >= 2
}

// counts reports whether a leader may rely on k in place of an older checkpoint.
func (w *world) counts(l *leader, k *pb.Checkpoint) bool {
	for position, b := range bundlesOf(w, k) {
		if l.domains(holds(b, false)) == 0 && !w.drained[ledger.BundleKey(k.Dir, position, b.Id)] {
			return false
		}
	}
	return k.Saved() && !k.Lost() && !k.PassedOver && (k.Durable() || l.domains(keeps(k.Record.Id)) >= 2)
}

func intactInStore(w *world, k *pb.Checkpoint) bool {
	for position, b := range bundlesOf(w, k) {
		if !w.goodInStore(ledger.BundleKey(k.Dir, position, b.Id)) {
			return false
		}
	}
	return k.Durable()
}

func holds(b *pb.Bundle, synced bool) func(*pb.Up) bool {
	return func(up *pb.Up) bool {
		return slices.ContainsFunc(up.Report.Holdings, func(h *pb.Holding) bool { return h.Bundle == b.Id && (h.Synced || !synced) })
	}
}

// owns leaves out the copies that are lent.
func owns(b *pb.Bundle) func(*pb.Up) bool {
	return func(up *pb.Up) bool {
		return slices.ContainsFunc(up.Report.Holdings, func(h *pb.Holding) bool { return h.Bundle == b.Id && !h.Lent })
	}
}

func keeps(id uint64) func(*pb.Up) bool {
	return func(up *pb.Up) bool { return slices.Contains(up.Records, id) }
}

// domains counts those with a node whose last report to l passes the test.
func (l *leader) domains(test func(*pb.Up) bool) int {
	found := map[string]bool{}
	for n, up := range l.heard {
		if test(up) {
			found[n.domain] = true
		}
	}
	return len(found)
}
