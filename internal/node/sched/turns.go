package sched

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Urgency orders the work of a disk. One synced copy saves a checkpoint, so
// half of the writes can wait until it is saved.
type Urgency int

const (
	Restoring Urgency = iota // a read that ranks are waiting for
	// Streamed chunks are not a copy at all until they are synced, and then the owner's need not be.
	Streamed
	OwnCopy
	SecondCopy // a replica that is whole in memory
	Unranked   // neither waits nor is waited for
	Awaited    // a restore from any tier; only background work gives way to it
)

// Turns lets work give way to more urgent work.
type Turns struct {
	mu      sync.Mutex
	pending [Awaited + 1]int
	credit  int // writes of a save since background work last went ahead
	ended   Signal
}

const (
	// backgroundShare is the number of a save's writes for each chunk of background work.
	backgroundShare = 16
	// backgroundPatience keeps a slow disk from stalling a drain.
	backgroundPatience = 100 * time.Millisecond
)

func (t *Turns) Begin(u Urgency) (end func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pending[u]++
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if u == Streamed || u == OwnCopy {
			t.credit++
		}
		if t.pending[u]--; t.pending[u] == 0 || t.credit == backgroundShare {
			t.ended.Fire()
		}
	}
}

func (t *Turns) Wait(ctx context.Context, u Urgency) {
	t.mu.Lock()
	defer t.mu.Unlock()
	_ = t.ended.Await(ctx, &t.mu, func() bool { return u == Unranked || t.clear(u) })
}

func (t *Turns) clear(u Urgency) bool {
	return !slices.ContainsFunc(t.pending[:u], func(n int) bool { return n > 0 })
}

// GiveWay comes before each chunk of a drain or a check. It slows those during a save
// or a restore. To stop them would leave the store idle on all nodes at once.
func (t *Turns) GiveWay(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, backgroundPatience)
	defer cancel()
	t.mu.Lock()
	defer t.mu.Unlock()
	_ = t.ended.Await(ctx, &t.mu, func() bool { return t.clear(SecondCopy) && t.pending[Awaited] == 0 || t.credit >= backgroundShare })
	t.credit = 0
}
