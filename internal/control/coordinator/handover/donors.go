package handover

import (
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// A donor that may have the only copy of something is waited for this many times --restore-wait. The job runs meanwhile, but cannot save without the store.
// If it comes back later, the hand-over is taken up again.
const lastHope = 20

// stepDonors releases the donors once the job runs here and owes them nothing. Until it has resumed, they can take it back.
func (h *Handover) stepDonors() {
	if h.fleet.AnyAbsent() {
		patience, needed := h.patience()
		if !needed && h.cat.Next.Handover.Newest != 0 {
			h.fleet.ExpectNoOutsiders()
		}
		heldUp := h.fleet.DonorsHeldUp(h.term.Started())
		overdue := func(n *fleet.Node) bool {
			return n.Outsider() && min(h.term.Since(n.Changed()), h.term.Since(h.term.Started())) > patience && !heldUp
		}
		if patience > h.term.RestoreWait() && needed && slices.ContainsFunc(h.fleet.Absent(), overdue) {
			h.term.Log(&pb.Entry{Op: &pb.Entry_MissDonors{MissDonors: true}})
		}
		h.fleet.Forget(overdue)
	}
	if h.mayGoBack() || h.cat.Cession != nil {
		h.judge.Reset()
		return
	} else if !h.judge.MayGo(h.hindrance(), h.readsBack) {
		return
	}
	for _, k := range h.cat.Checkpoints {
		if id := k.Record.Id; h.judge.NeedsProof(k) && h.collector.ReadsBack(id) && !h.readsBack(id) {
			h.term.Event(&pb.Event{Kind: "keep", Id: id, Step: k.Record.Step,
				Detail: "the keepers lack room for its copies, so those go with the old nodes; its files in the store were seen but not read back, and `kedge verify` reads them"})
		}
	}
	h.tell("the job no longer needs allocation " + strings.Join(h.cat.Next.Handover.Donors, ", "))
	donors := slices.DeleteFunc(slices.Clone(h.fleet.Heard()), func(n *fleet.Node) bool { return !n.Donor() })
	h.judge.Release(donors, h.dismiss)
	h.fleet.DismissOutsiders()
	h.term.Log(&pb.Entry{Op: &pb.Entry_ReleaseDonors{ReleaseDonors: true}})
	h.term.StepAgain()
}

// readsBack reports whether the donors stay until a checkpoint's files in the store have been read. That comes after the keepers' last drain,
// so one of the rule's goes on its look alone if they have no room for it. A pin never goes so.
func (h *Handover) readsBack(id uint64) bool {
	return h.collector.Pinned(id) || h.collector.ReadsBack(id) && !h.keepers.Full()
}

// resumed reports whether the job runs here, and a relaunch would not have to read the store.
func (h *Handover) resumed() bool {
	restored := h.cat.Find(h.cat.Run.GetRestored())
	return h.cat.HasSaved || h.cat.Run.GetContinues() || restored != nil && len(h.copies.HealthOf(restored).Short()) == 0
}

// mayGoBack reports whether the donors are to stay, even if no checkpoint needs them.
// Keepers have no model that could fail to start, but their launcher ends them unless it knows that they have the job.
func (h *Handover) mayGoBack() bool {
	settled := h.resumed() || h.halted
	if h.fleet.Keepers.Only() {
		settled = h.attended
	}
	return !settled && (h.cat.GivenBack || !h.forgone)
}

// unbegun reports whether the job has come here, and has neither resumed nor a rank that could resume it.
func (h *Handover) unbegun() bool {
	return h.cat.HasDonors() && !h.resumed() && h.runs.ConnectedRanks() == 0
}

// mayReturn reports whether an allocation that asks for the job back can have it.
func (h *Handover) mayReturn(allocation string) bool {
	return h.unbegun() && slices.Contains(h.cat.Next.Handover.Donors, allocation)
}

// patience returns how long a donor that is away stays in the roster, and whether anything is known to be missing.
func (h *Handover) patience() (wait time.Duration, needed bool) {
	stranded := func(k *pb.Checkpoint) bool { return h.judge.AtStake(k) && !h.copies.Whole(k) }
	onlyInStore := func(b *pb.Bundle) bool { return len(h.copies.Holders(b)) == 0 }
	switch newest, _ := h.cat.Choose(h.copies.Whole); {
	case h.fleet.Recovering():
	case h.cat.History().LacksHanded() || len(h.cat.MissingPins()) > 0 || slices.ContainsFunc(h.cat.Checkpoints, stranded):
		return lastHope * h.term.RestoreWait(), true
	case slices.ContainsFunc(newest.GetRecord().GetBundles(), onlyInStore):
		return h.term.RestoreWait(), true
	}
	return h.fleet.ReconnectTime(), false
}

// hindrance says why the donors must stay for nodes that have yet to come, or is empty.
func (h *Handover) hindrance() string {
	if !h.cat.Recalled || !h.fleet.Gathered() || h.cat.Next.RosterAllocation != h.cat.Next.Allocation || h.term.Since(h.recalled) < h.term.RestoreWait()+h.fleet.ReconnectTime() {
		return "the nodes are still joining"
	}
	if away := slices.DeleteFunc(h.fleet.Absent(), func(n *fleet.Node) bool { return !n.Outsider() }); len(away) > 0 {
		return fleet.Names(away) + " may have copies that the job needs"
	}
	return ""
}
