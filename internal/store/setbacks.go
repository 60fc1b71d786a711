package store

import (
	"context"
	"sync/atomic"
	"time"
)

// Setbacks tells a writer that a bucket keeps refusing a piece of its file, which is being sent again.
type Setbacks struct {
	Began func(error) // is called for the first of a row
	last  atomic.Pointer[setback]
}

type setback struct {
	err error
	at  time.Time
}

type setbacksKey struct{}

// WithSetbacks returns a context whose writes report to s.
func WithSetbacks(ctx context.Context, s *Setbacks) context.Context {
	return context.WithValue(ctx, setbacksKey{}, s)
}

func (s *Setbacks) note(err error) {
	if s.last.Swap(&setback{err, time.Now()}).current() == nil {
		s.Began(err)
	}
}

// Current returns the last refusal until the next is overdue, as when a try has succeeded or hangs.
func (s *Setbacks) Current() error { return s.last.Load().current() }

func (s *setback) current() error {
	if s == nil || time.Since(s.at) > 2*longestDelay {
		return nil
	}
	return s.err
}
