package sched

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"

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

var xlong, _ = time.ParseDuration(os.Getenv("KEDGE_X_LONGEST"))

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

// Sleep waits for the beat of Beat(limit), and reports whether ctx is still alive.
func (s *Scheduler) Sleep(ctx context.Context, limit time.Duration) bool {
	wait := tick.Until(Beat(limit))
	if s.Full() && wait < time.Second/8 {
		// The kernel wakes a worker on its own core. A timer of Go's would go by way of others, and be up to 1 ms late.
		for left := unix.NsecToTimespec(int64(wait)); unix.Nanosleep(&left, &left) == unix.EINTR; { //nolint:errorlint // it is never wrapped
		}
		return ctx.Err() == nil
	}
	select {
	case <-time.After(wait):
		return true
	case <-ctx.Done():
		return false
	}
}

// Pace finds the slowest beat that keeps a buffer between the agent and a device from running dry, or over.
type Pace struct {
	Longest time.Duration
	began   time.Time
	period  time.Duration
}

// Next returns the period until the next beat, from the share of the buffer that the device went through in the last.
func (p *Pace) Next(used float64) time.Duration {
	if p.began.IsZero() {
		p.began = time.Now()
		if xlong > 0 && p.Longest < time.Second {
			p.Longest = xlong
		}
	}
	switch {
	case used > 0.85:
		p.period /= 2
	case used < 0.35:
		p.period = max(2*p.period, shortestBeat)
	}
	p.period = Beat(Patience(min(p.period, p.Longest), p.began))
	return p.period
}
