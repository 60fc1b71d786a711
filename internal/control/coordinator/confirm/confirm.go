// Package confirm makes sure that every later epoch will know what this one says, and so decides when a save may be announced.
package confirm

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/roles"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

// Confirmer shows that no later epoch was serving when an entry was committed.
// Raft cannot: an old epoch keeps its own quorum. Either the store log has no
// later claim, or more than half of the roster still follows this leader, and
// both are asked after the commit, so no clock is trusted.
type Confirmer struct {
	cat    catalog.Catalog
	term   *term.Term
	fleet  *fleet.Fleet
	roles  *roles.Roles
	copies *copies.Copies

	wanted    uint64 // a catalog version
	confirmed uint64
	asked     time.Time // when wanted first passed confirmed
	polled    uint64    // the version that the nodes are asked to echo
	checking  bool

	unlogged   unloggedMembers
	rosters    rosters
	unrecorded map[uint64]time.Time // the checkpoints that wait for a disk to take their records, and since when

	announcements []announcement

	noticeState
	flawState
	pinState
}

// New returns the Confirmer of a new leader.
func New(tm *term.Term, fl *fleet.Fleet, ro *roles.Roles, cp *copies.Copies) *Confirmer {
	w := &Confirmer{cat: tm.Catalog(), term: tm, fleet: fl, roles: ro, copies: cp}
	w.wanted, w.unrecorded = w.cat.Version, map[uint64]time.Time{}
	w.learned = map[flaw]bool{}
	return w
}

// Confirmed returns the last catalog version that is confirmed.
func (w *Confirmer) Confirmed() uint64 { return w.confirmed }

// Polled returns the version that the nodes are asked to echo.
func (w *Confirmer) Polled() uint64 { return w.polled }

// NeedConfirmation asks for everything logged so far to be confirmed.
func (w *Confirmer) NeedConfirmation() { w.wanted = w.cat.Version }

// RunConfirmed reports whether the newest run began while this epoch stood.
func (w *Confirmer) RunConfirmed() bool { return w.cat.Run.GetVersion() <= w.confirmed }

// Token turns a count into a number that no other leader uses.
func (w *Confirmer) Token(version uint64) uint64 { return w.term.Config().Nonce + version }

// StepConfirm asks the store or the nodes to confirm what waits, and takes in the nodes' echoes.
func (w *Confirmer) StepConfirm() {
	// Whoever confirms a commit must also know of every member, since any of them may hold it, and must not have slept through another allocation.
	var needed unloggedMembers
	commits := slices.ContainsFunc(w.cat.Checkpoints, func(k *pb.Checkpoint) bool { return !k.Saved() && k.Version > w.confirmed })
	if commits {
		needed.members = w.rosters.unlogged(w.cat)
	}
	if w.polled > w.confirmed && w.mostOfRoster(func(n *fleet.Node) bool {
		return n.Up().GetConfirm() == w.Token(w.polled) && needed.allIn(n.Up().Notices) && (!commits || !n.Up().Paused)
	}) {
		w.confirm(w.polled)
	}
	if w.wanted <= w.confirmed || !w.cat.Active {
		w.asked = time.Time{}
		return
	}
	w.asked = term.Earliest(w.asked, w.term.Now())
	// The store can vouch only once it knows the newest run, or the next epoch could resume an older one.
	if w.term.StoreUsable() && w.cat.Stored.Run == w.cat.Next.Run && len(needed.members) == 0 {
		w.CheckStore(w.wanted)
	}
	// Asking every node costs more the more there are, so the store gets a head start to match.
	if w.polled <= w.confirmed && (w.term.StoreError() != "" || w.term.Since(w.asked) >= w.fleet.Pace().HeadStart()) {
		w.polled = w.wanted
	}
}

// nodesStandIn reports whether the nodes are asked, or soon will be, to confirm in the store's place.
func (w *Confirmer) nodesStandIn() bool {
	return catalog.NodesMayConfirm(w.cat.Stored) && (w.polled > w.confirmed || w.term.StoreError() != "")
}

// mostOfRoster reports whether any later epoch must wait for a node that passes the test.
func (w *Confirmer) mostOfRoster(test func(*fleet.Node) bool) bool {
	most := func(entry *pb.Ledger) bool {
		roster := catalog.Present(entry.Roster)
		return 2*w.fleet.CountOf(roster, test) > len(roster)
	}
	return catalog.NodesMayConfirm(w.cat.Stored) && !w.recallsDonors() && most(w.cat.Stored) && (w.cat.Pending == nil || most(w.cat.Pending))
}

// recallsDonors reports whether the store log may name donors again, unknown to this leader.
func (w *Confirmer) recallsDonors() bool { return w.cat.HasDonors() && w.cat.Stored.Handover == nil }

func (w *Confirmer) confirm(version uint64) {
	if version <= w.confirmed {
		return
	}
	w.confirmed, w.asked = version, time.Time{}
	w.term.StepAgain()
	unsaved := slices.DeleteFunc(slices.Clone(w.cat.Checkpoints), (*pb.Checkpoint).Saved)
	for _, n := range w.fleet.Live() {
		if w.roles.HoldsRecords(n) || slices.ContainsFunc(unsaved, func(k *pb.Checkpoint) bool { return w.copies.Vouches(n, k) }) {
			n.Touch()
		}
	}
}

// CheckStore asks the store to confirm a version. It returns nil if another check is under way.
func (w *Confirmer) CheckStore(version uint64) *storejob.Check {
	if w.checking {
		return nil
	}
	job := &storejob.Check{Stored: w.cat.Stored, Version: version}
	w.checking = true
	w.term.AskStore(job)
	return job
}

// FinishCheck takes in the store's answer.
func (w *Confirmer) FinishCheck(job *storejob.Check, err error) {
	if w.checking = false; err == nil {
		w.confirm(job.Version)
	}
}

// Unconfirmed reports whether anything waits to be confirmed.
func (w *Confirmer) Unconfirmed() bool { return w.wanted > w.confirmed }
