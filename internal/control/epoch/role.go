package epoch

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// role is what an agent is to the store's newest epoch.
type role int

const (
	stranger  role = iota
	owner          // the epoch is its allocation's
	heir           // it waits for the job to be handed over
	donor          // its allocation has had the job, and may have copies that are still needed
	lateDonor      // likewise, but the hand-over has ended without it, so it may not take the job back
)

var (
	// ErrReleased is the error of a Look by a donor that is no longer needed, and of the session of any node that is released.
	ErrReleased = errors.New("the job has gone on elsewhere, and no longer needs this node")
	// ErrSilent is that of a successor, for as long as it cannot tell whether the job is running.
	ErrSilent = errors.New("the allocation that has the job does not answer, and may still be running it; if it has ended, start without --take-over")
)

// takeRole judges the entry that was last read. An allocation takes the job over only once.
func (w *Watcher) takeRole() error {
	switch here := w.entry.Location == w.location; {
	case here && w.entry.Allocation == w.Hello.Allocation:
		w.role, w.TakeOver = owner, false
	case here && slices.Contains(w.entry.Handover.GetDonors(), w.Hello.Allocation):
		w.role, w.TakeOver = donor, false
	case here && w.role != stranger && w.role != heir && slices.Contains(w.entry.MissedDonors, w.Hello.Allocation):
		w.role = lateDonor
	case w.role == donor, w.role == lateDonor:
		return ErrReleased
	case here && w.TakeOver:
		w.role = heir
	default:
		w.role = stranger
	}
	return nil
}

// LostLeader is Forget for an agent that has had a leader in the meantime.
func (w *Watcher) LostLeader() {
	w.Forget()
	w.wasLed = true
}

// mayClaim is lapsed, with the turns of a hand-over: the epoch's own allocation goes first, then its donors, and then anyone.
// An epoch with donors commits only with the store's word, so a claim stops it. Any other can save without the store,
// and so a successor leaves it alone until its voters are known to be dead.
func (w *Watcher) mayClaim(ctx context.Context, still time.Duration) bool {
	dead := func() bool { return !w.entry.Vacant && w.Dead != nil && w.Dead(ctx, w.entry.Epoch, w.lease.Addresses) }
	lease := w.pace().StrangersLease() + w.writeSlack() + w.Leeway
	switch {
	case w.role == owner:
		return w.claimsAtOnce() || w.lapsed(ctx, still, true)
	case w.role == lateDonor, w.role == heir && w.Hello.Keeper: // keepers that were given nothing would only be in the next allocation's way
		return false
	case w.entry.Handover != nil:
		if w.role != donor {
			lease *= 2
		}
		return still > lease+time.Duration(w.Hello.GetSettings().GetRestoreWaitMs())*time.Millisecond || still > lease && (dead() || w.diedBeforeCommands(ctx))
	case w.role == heir:
		return (!w.wasLed || still > lease) && w.lapsed(ctx, still, false) && (w.entry.Vacant || dead())
	}
	return w.lapsed(ctx, still, false)
}

// diedBeforeCommands is Dead for the allocation's last epoch, if only commands have claimed since. One that has yet to claim has no voters to ask.
func (w *Watcher) diedBeforeCommands(ctx context.Context) (dead bool) {
	if !w.entry.Vacant || w.Dead == nil {
		return false
	}
	_ = briefly(ctx, func(ctx context.Context) error { // what cannot be read proves nothing
		for _, number := range slices.Backward(w.entry.Claims) {
			claim, err := ledger.ReadEntry(ctx, w.Store, number)
			if err != nil || claim.Allocation != w.entry.Allocation {
				return err
			} else if !claim.Vacant {
				lease, err := ledger.SeeLease(ctx, w.Store, claim)
				dead = err == nil && w.Dead(ctx, claim.Epoch, lease.Addresses)
				return err
			}
		}
		return nil
	})
	return dead
}

// claimsAtOnce draws a few of the agents to which the job has just been left. It stands still, and nobody else is about to claim.
func (w *Watcher) claimsAtOnce() bool {
	const few = 4
	return w.entry.Vacant && w.entry.Handover != nil && (w.Chosen || w.Rand.IntN(max(1, len(w.entry.Roster), int(w.Hello.GetSettings().GetNodes()))) < few)
}

// passTo makes claim an allocation's, and the one that had the job a donor.
func passTo(claim *pb.Ledger, allocation string) {
	donors := append(slices.Clone(claim.Handover.GetDonors()), claim.Allocation)
	claim.Handover = cmp.Or(claim.Handover, &pb.Handover{})
	claim.Handover.Donors, claim.Allocation = slices.DeleteFunc(donors, func(a string) bool { return a == allocation }), allocation
}

// keepDonors is for a claim of this agent's own. An allocation that has died beside its successor may yet come back, with anything
// that it could have saved, since the log tells only of drains. That holds even if this agent never saw it alive.
// Keepers have the job for whoever comes, so any agent that follows them is their successor.
func (w *Watcher) keepDonors(claim *pb.Ledger) {
	mayHaveSaved := claim.Job != "" || len(claim.Unfinished) > 0
	follows := w.role == heir || w.role == stranger && claim.Keeping != nil
	died := claim.Handover == nil && follows && !w.lease.GetEnded()
	if died || claim.Handover != nil {
		unasked := claim.Handover.GetUnasked() || w.role != owner
		passTo(claim, w.Hello.Allocation)
		claim.Handover.Unasked = unasked
	}
	if died && mayHaveSaved {
		claim.Handover.Newest = catalog.LastIDBefore(claim.Epoch)
	}
}

// keeping returns what a claim of this agent's own says of keepers.
func (w *Watcher) keeping(claim *pb.Ledger) *pb.Keeping {
	if !w.Hello.Keeper {
		return nil
	}
	return cmp.Or(claim.Keeping, &pb.Keeping{})
}

// Cede ends the epoch own, and leaves the next to another allocation. It fails with ledger.ErrFenced once that epoch is over, by this call or not.
func Cede(ctx context.Context, st store.Store, own uint64, cession *pb.Cession) error {
	return vacate(ctx, st, own, 0, func(claim *pb.Ledger) {
		passTo(claim, cession.To)
		claim.Handover.Newest, claim.Handover.Kept = max(claim.Handover.Newest, cession.Newest), cession.Kept
		claim.Handover.Unasked, claim.Handover.Saved, claim.Keeping = false, cession.Saved, cession.Keeping
	})
}
