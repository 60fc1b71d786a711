package storelog

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

type leaseState struct {
	renewing  bool
	unreached bool // the last renewal failed, and not for want of room
	renewed   time.Time
	asked     time.Time       // for the last renewal
	renewals  []time.Duration // how long the last few took
	beat      uint64
	published []string // the addresses in the lease
	mostHeard int      // of the roster, since the leader last could serve
	hopeful   time.Time
	unseenRun uint64 // the number of the run that this leader found, until a node reports it
}

// stepLease renews the lease. A leader that cannot serve only looks whether it has been replaced.
func (w *Writer) stepLease() {
	w.fleet.NoteLease(w.unreached || w.Silence() > 0, w.asked, w.term.Now())
	addresses, worthy := w.roles.VoterAddresses(), w.deservesLease()
	switch {
	case w.renewing || w.UntilRenewal() > 0:
	case worthy, !slices.Equal(addresses, w.published), w.term.StoreError() != "":
		w.beat++
		lease := &pb.Lease{Term: w.term.Config().Term, Beat: w.beat, Addresses: addresses, Idle: w.fleet.IdleHalf() && !w.drainsPin(), Allocation: w.cat.Stored.Allocation}
		lease.Timesheet = w.clock.Sheet()
		if len(w.renewals) > 0 {
			// The quickest, since one that spanned an outage or a freeze says nothing of the store's speed.
			lease.WriteMs = slices.Min(w.renewals).Milliseconds()
		}
		w.renewing, w.renewed, w.asked = true, w.term.Now(), w.term.Now()
		w.term.AskStore(&storejob.Renew{Stored: w.cat.Stored, Lease: lease, Began: w.term.Now()})
	case w.confirmer.CheckStore(0) != nil:
		w.renewed = w.term.Now()
	}
}

// deservesLease is false once the leader has long heard too few nodes to start an epoch, and has no run to
// serve or pin to drain. The others may be alive beyond a cut in the network, and they wait for as long as the lease moves.
func (w *Writer) deservesLease() bool {
	heard, expected := w.fleet.Attendance()
	if stored := w.cat.Stored; stored.RosterAllocation != stored.Allocation {
		heard, expected = len(w.fleet.Live()), int(w.term.Settings().Nodes)
	}
	run := w.cat.Running()
	// Either of two halves can start an epoch, so the one with none of the ranks gives way.
	unseen := run != nil && run.Number == w.unseenRun && len(w.runs.Parts())+len(w.runs.Absent()) == 0
	if !unseen {
		w.unseenRun = 0
	}
	idle := w.runs.ConnectedRanks() == 0 && (unseen || slices.ContainsFunc(w.runs.Absent(), func(p runs.Part) bool { return p.Connected > 0 }))
	if 2*heard > expected || 2*heard == expected && !idle || run != nil && w.runs.ConnectedRanks() >= run.Size || w.drainsPin() {
		w.mostHeard, w.hopeful = 0, w.term.Now()
	} else if heard > w.mostHeard || w.hopeful.IsZero() {
		w.mostHeard, w.hopeful = heard, w.term.Now()
	}
	// Claims stay in the log for ever, so groups that are all too small take turns ever more slowly.
	claims, fruitless := w.cat.Stored.Claims, 0
	for fruitless < len(claims) && claims[len(claims)-1-fruitless] == w.cat.Stored.Number-uint64(fruitless) {
		fruitless++
	}
	return w.term.Since(w.hopeful) < time.Duration(1+max(1, fruitless))*w.fleet.Pace().Lease()+w.fleet.Leeway()
}

// drainsPin reports whether these nodes can bring a pin to the store. Those beyond a cut may be unable to, so they wait for it.
func (w *Writer) drainsPin() bool {
	getsOn := w.work.DrainError() == "" && w.term.Since(w.work.DrainMoved()) < timing.TaskStall
	return w.cat.Active && getsOn && slices.ContainsFunc(w.cat.Checkpoints, func(k *pb.Checkpoint) bool {
		return k.Saved() && !k.Durable() && w.cat.Pinned(k.Record.Id) && w.copies.Whole(k)
	})
}

// UntilRenewal is long while every node that the store lists has its leader, and so does not read the lease.
func (w *Writer) UntilRenewal() time.Duration {
	rest := timing.Renewal
	heard, listed := w.fleet.Attendance()
	if w.cat.Active && w.term.StoreError() == "" && !w.fleet.Overdue() && heard == listed {
		rest = timing.CalmRenewal - timing.Renewal
	}
	return rest - min(rest, w.term.Since(w.renewed))
}

func (w *Writer) FinishRenewal(job *storejob.Renew, err error) {
	w.unreached = err != nil && errcode.CodeOf(err) != errcode.NoRoom
	if w.renewing = false; err == nil {
		w.term.NoteStoreWorks(w.appendError)
		w.published = job.Lease.Addresses
		w.renewals = append(w.renewals[max(0, len(w.renewals)-2):], w.term.Since(job.Began))
	}
}

// RenewNow is for news that the lease carries: the voters' addresses, or the timesheet.
func (w *Writer) RenewNow() { w.renewed = time.Time{} }
