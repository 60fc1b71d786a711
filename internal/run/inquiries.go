package run

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
)

// The supervising loop does not wait for the store, which may hang. It puts its questions in the background, and goes by the last answers.

// inquiry is one such question. It is put again and again, for as long as it matters.
type inquiry[T any] struct {
	open     chan T // nil unless it is under way
	answer   T
	answered bool
}

// follow returns the last answer, and whether there has been one. The first wakes the loop.
func (q *inquiry[T]) follow(wake chan<- struct{}, ask func() T) (T, bool) {
	select {
	case q.answer = <-q.open:
		q.open, q.answered = nil, true
	default:
	}
	if q.open == nil {
		open, first := make(chan T, 1), !q.answered
		q.open = open
		go func() {
			if open <- ask(); first {
				nudge(wake)
			}
		}()
	}
	return q.answer, q.answered
}

// drop forgets the answers, which something newer has overtaken.
func (q *inquiry[T]) drop() { *q = inquiry[T]{} }

func nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// inquiries are those of one supervisor.
type inquiries struct {
	r      *runner
	holder inquiry[holding]
	heir   inquiry[supervisor.HeirsFate]
	lease  inquiry[time.Duration]
	pulses *leaseWatch
}

// holding is the store's word on who has the job. Its entry is nil if that is not known.
type holding struct {
	entry    *pb.Ledger
	finished bool
}

// custody is status for a supervisor, which may have to wait while the job is with another allocation.
// It also reports whether the store has yet to be asked that, so that no agent may be started.
func (q *inquiries) custody(ctx context.Context, away bool) (_ *pb.Status, unasked bool, _ error) {
	r := q.r
	status, err := r.poller.status(ctx)
	if status != nil || !away && (r.tenure == 0 || !r.site.agents.gone()) {
		q.holder.drop()
	} else { // another allocation may have finished the job, and gone
		h, answered := q.holder.follow(r.wake, func() holding {
			entry, _ := lastEntry(ctx, r.Store)
			last, _ := r.lastNotice(ctx, timing.StoreRead) // unless it is known to have finished, its donors stay
			return holding{entry, last.GetState() == jobstate.Finished}
		})
		switch holder := h.entry.GetAllocation(); {
		case !answered:
			unasked = !away
		case holder == "" || holder == r.site.allocation:
		case slices.Contains(h.entry.Handover.GetDonors(), r.site.allocation) && !h.finished:
		case away:
			return &pb.Status{Epoch: h.entry.Epoch, Allocation: holder, MissedDonors: h.entry.MissedDonors}, false, nil
		case h.entry.Epoch > uint64(r.tenure): // its agents would be started again, and find the store free
			r.withdraw()
			return nil, false, errReplaced
		}
	}
	if r.tenure.endedBy(status, r.site.allocation) && !away && !facts.Donates(status, r.site.shape.Allocation) {
		r.withdraw()
		return nil, false, errReplaced
	}
	return status, unasked, err
}

// heirsFate is for a job that has come back.
func (q *inquiries) heirsFate(ctx context.Context, h supervisor.History, status *pb.Status) supervisor.HeirsFate {
	r := q.r
	if h.Heir == "" || !facts.HeldBy(status, r.site.allocation) || status.Epoch == h.Last.GetEpoch() {
		q.heir.drop()
		return supervisor.HeirGone
	}
	fate, answered := q.heir.follow(r.wake, func() supervisor.HeirsFate {
		fate, _ := r.enquire(ctx, h.Heir)
		last, err := r.lastNotice(ctx, timing.StoreRead) // that it has stopped may be this one's own word
		switch {
		case last.GetState() == jobstate.Finished:
			return supervisor.HeirFinished
		case err != nil && !errors.Is(err, ledger.ErrDamaged), fate == supervisor.Alive && last.GetState() != jobstate.GaveUp:
			return supervisor.HeirMayRun
		}
		return supervisor.HeirGone
	})
	if !answered {
		return supervisor.HeirUnasked
	}
	return fate
}

// leaseStill returns an observation's LeaseStill.
func (q *inquiries) leaseStill(ctx context.Context, o supervisor.Observation) time.Duration {
	if o.Status != nil || o.Asleep > waits.OustWait {
		q.lease.drop()
		q.pulses = nil
		return 0
	} else if q.pulses == nil {
		q.pulses = &leaseWatch{}
	}
	pulses := q.pulses
	still, _ := q.lease.follow(nil, func() time.Duration { return pulses.still(ctx, q.r.Store) })
	return still
}

// loaded returns an observation's Loaded.
func (q *inquiries) loaded() uint64 {
	if q.pulses == nil {
		return 0
	}
	return q.pulses.loaded.Load()
}

// sleepWatch measures for how long this process could not run, as when Slurm has suspended the job. It has a timer of its own, so a slow call is no sleep.
type sleepWatch struct {
	mu    sync.Mutex
	timer *time.Timer
	due   time.Time
	slept time.Duration
}

func watchSleep() *sleepWatch {
	w := &sleepWatch{}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.due, w.timer = time.Now().Add(waits.LookEvery), time.AfterFunc(waits.LookEvery, func() { w.rest(0) })
	return w
}

// rest keeps the timer quiet for a while, in which the loop has nothing to do.
func (w *sleepWatch) rest(while time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if late := time.Since(w.due); late >= waits.AskTimeout {
		w.slept += late + waits.LookEvery
	}
	if w.due = time.Now().Add(while + waits.LookEvery); w.timer != nil {
		w.timer.Reset(while + waits.LookEvery)
	}
}

// take returns the sleep since its last call.
func (w *sleepWatch) take() (slept time.Duration) {
	w.rest(0)
	w.mu.Lock()
	defer w.mu.Unlock()
	slept, w.slept = w.slept, 0
	return slept
}

func (w *sleepWatch) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer.Stop()
	w.timer = nil
}
