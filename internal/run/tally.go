package run

import (
	"context"
	"sync"

	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/launch/turns"
	"halyard.example/kedge/internal/launch/waits"
)

// tally keeps the store's count of allocations in a row that have reached no later step. It is part of a chain's state, also with --requeue alone.
type tally struct {
	mu      sync.Mutex
	count   int // with this allocation, once it has been added
	added   bool
	cleared bool
}

// add counts this allocation, and returns the count, or 0 if the store does not take it.
func (t *tally) add(ctx context.Context, r *runner) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.added {
		err := amendBriefly(ctx, r, func(s *turns.State) error {
			if t.count == 0 { // a change may be tried again after it has taken effect
				t.count = s.Barren + 1
			}
			if !r.Chain || s.Phase != turns.Over { // as an heir may have found it meanwhile
				s.Barren = t.count
			}
			return nil
		})
		if t.added, t.cleared = err == nil, false; err != nil {
			return 0
		}
	}
	return t.count
}

// amendBriefly leaves most of Slurm's KillWait for the requeue.
func amendBriefly(ctx context.Context, r *runner, change func(*turns.State) error) error {
	limit := timing.StoreRead
	if r.ender.hasTerm() {
		limit = waits.AskTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_, err := amendTurns(ctx, r, 0, change)
	return err
}

// clear begins the count anew.
func (t *tally) clear(ctx context.Context, r *runner) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.cleared {
		err := amendBriefly(ctx, r, func(s *turns.State) error { s.Barren = 0; return nil })
		t.cleared = err == nil
	}
}
