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
	props  int
	opened Signal
}

// Hold shuts the gate until end, which may be called again.
func (g *Gate) Hold() (end func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.holds++
	return sync.OnceFunc(func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.holds--; g.holds == 0 {
			g.opened.Fire()
		}
	})
}

// Prop keeps the gate open until end, for a holder that waits for the work which would give way.
func (g *Gate) Prop() (end func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.props++
	g.opened.Fire()
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.props--
	}
}

// Wait returns when the gate is open, or ctx ends.
func (g *Gate) Wait(ctx context.Context) {
	g.mu.Lock()
	defer g.mu.Unlock()
	_ = g.opened.Await(ctx, &g.mu, g.isOpen)
}

func (g *Gate) isOpen() bool { return g.holds == 0 || g.props > 0 }

// wayPatience keeps what gives way moving. To stop it would leave the store idle on all nodes at once.
const wayPatience = 100 * time.Millisecond

// GiveWay is Wait, for a short time at most.
func (g *Gate) GiveWay(ctx context.Context) {
	g.mu.Lock()
	open := g.isOpen()
	g.mu.Unlock()
	if open { // even a timer that is stopped wakes a thread, and between the beats
		return
	}
	ctx, cancel := context.WithTimeout(ctx, wayPatience)
	defer cancel()
	g.Wait(ctx)
}
