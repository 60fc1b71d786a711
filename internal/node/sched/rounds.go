package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/node/affinity"
)

// planPatience is how long a worker spins while another plans. To be woken would take longer.
var planPatience = 300 * time.Microsecond

// earliness is how long before its time a round may be planned, since a worker may wake a little early.
var earliness = glance / 2

// Round is the work of one beat.
type Round struct {
	Jobs []func() error
	// Period is the limit of the next round's beat. It is 0 if there are no more rounds.
	Period time.Duration
}

type rounds struct {
	plan     func() (Round, error)
	planning atomic.Pointer[time.Time] // since when

	mu      sync.Mutex
	round   Round
	running int
	due     time.Time
	ended   bool
}

// Rounds calls plan at each beat at which the last round is over, and has up to width workers do its jobs, until
// an error or the last round. Each worker sleeps on its own core, so all are at work as soon as the beat has come.
func (s *Scheduler) Rounds(ctx context.Context, width int, plan func() (Round, error)) error {
	r := &rounds{plan: plan, round: Round{Period: glance}}
	workers, ctx := errgroup.WithContext(ctx)
	ctx, end := context.WithCancel(ctx)
	defer end()
	for range width {
		workers.Go(func() error {
			w := s.Others.Join(affinity.Anywhere)
			defer w.Leave()
			for ; ; w.Follow() {
				period, err := r.work()
				if period == 0 || err != nil {
					end()
					return err
				}
				if !w.Sleep(ctx, period) {
					return r.unfinished(ctx)
				}
			}
		})
	}
	return workers.Wait()
}

func (r *rounds) unfinished(ctx context.Context) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended {
		return nil
	}
	return context.Cause(ctx)
}

// work returns when there is nothing to do before the beat whose limit it returns.
func (r *rounds) work() (period time.Duration, err error) {
	for {
		waited := r.awaitPlan()
		var job func() error
		r.mu.Lock()
		switch period = max(r.round.Period, min(waited, slowestTempo)); {
		case r.ended:
			period = 0
		case len(r.round.Jobs) > 0:
			job, r.round.Jobs = r.round.Jobs[0], r.round.Jobs[1:]
		case r.running == 0 && time.Until(r.due) <= earliness:
			job = r.next
			r.planning.Store(new(time.Now()))
		}
		if job == nil {
			r.mu.Unlock()
			return period, nil
		}
		r.running++
		r.mu.Unlock()
		err = job()
		r.mu.Lock()
		r.running, r.ended = r.running-1, r.ended || err != nil
		r.mu.Unlock()
		if err != nil {
			return 0, err
		}
	}
}

// awaitPlan returns for how long a plan has been in the making, or 0 if none is any more. One that waits for a disk must not keep all cores spinning.
func (r *rounds) awaitPlan() time.Duration {
	for {
		began := r.planning.Load()
		if began == nil {
			return 0
		} else if waited := time.Since(*began); waited > planPatience {
			return waited
		}
	}
}

func (r *rounds) next() error {
	defer r.planning.Store(nil)
	round, err := r.plan()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.round, r.due, r.ended = round, time.Now().Add(tick.Until(Beat(round.Period))), round.Period == 0
	return err
}
