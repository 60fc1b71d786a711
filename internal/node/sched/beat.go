package sched

import (
	"context"
	"time"

	"halyard.example/kedge/internal/base/tick"
)

// Beats are a second, halved some times, so that those of slow work are among those of fast work.
const (
	shortestBeat = time.Second >> 9
	// Work that cannot wait for the shortest beat looks again after this long.
	glance = 250 * time.Microsecond
	// ageShare keeps beats from making work take more than about a fifth longer.
	ageShare = 8
)

// Beat returns the period of the slowest beat that comes at least once in limit.
func Beat(limit time.Duration) time.Duration {
	for period := time.Second; period >= shortestBeat; period /= 2 {
		if period <= limit {
			return period
		}
	}
	return glance
}

// Patience shortens a period for work that began only a short time ago.
func Patience(period time.Duration, began time.Time) time.Duration {
	return min(period, time.Since(began)/ageShare)
}

// Sleep waits for the beat of Beat(limit), and reports whether ctx is still alive. On a full node, ctx does not
// cut it short, and the beat may be the slower one that the node's other workers keep.
func (s *Scheduler) Sleep(ctx context.Context, limit time.Duration) bool {
	if s.Full() {
		sleepInCredit(tick.Until(s.tempo.grant(Beat(limit), time.Now())))
		return ctx.Err() == nil
	}
	select {
	case <-tick.After(Beat(limit)):
		return true
	case <-ctx.Done():
		return false
	}
}

// Pace finds the slowest beat that keeps a buffer between the agent and a device from running dry, or over.
type Pace struct {
	Longest time.Duration
	// Eager is for work whose end does not wait for a long beat, so that its beats need not start short for long.
	Eager  bool
	began  time.Time
	period time.Duration
}

// Next returns the period until the next beat, from the share of the buffer that the device went through in the last.
func (p *Pace) Next(used float64) time.Duration {
	if p.began.IsZero() {
		p.began = time.Now()
	}
	switch {
	case used > 0.85:
		p.period /= 2
	case used < 0.35:
		p.period = max(2*p.period, shortestBeat)
	}
	if !p.Eager {
		p.period = Patience(p.period, p.began)
	}
	p.period = Beat(min(p.period, p.Longest))
	return p.period
}
