package sched

import (
	"context"
	"sync"
	"time"
)

// Gate lets work give way to more urgent work.
type Gate struct {
	mu     sync.Mutex
	holds  int
	shut   time.Time
	opened Signal
}

// Hold shuts the gate until end, which may be called again.
func (g *Gate) Hold() (end func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.holds++; g.holds == 1 {
		g.shut = time.Now()
	}
	return sync.OnceFunc(func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.holds--; g.holds == 0 {
			g.opened.Fire()
		}
	})
}

// Wait returns when nobody holds the gate, or ctx ends.
func (g *Gate) Wait(ctx context.Context) {
	g.mu.Lock()
	defer g.mu.Unlock()
	_ = g.opened.Await(ctx, &g.mu, func() bool { return g.holds == 0 })
}

const (
	// Most restores end within fullStop. Even a trickle keeps a slow disk's queue full, and their few syncs would wait behind that.
	fullStop = 750 * time.Millisecond
	// After that, wayPatience keeps what gives way moving, or the store would be idle on all nodes at once.
	wayPatience = 100 * time.Millisecond
)

// GiveWay is Wait, for a short time at most.
func (g *Gate) GiveWay(ctx context.Context) {
	g.mu.Lock()
	patience := max(wayPatience, fullStop-time.Since(g.shut))
	g.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	g.Wait(ctx)
}
