package sched

import (
	"context"
	"sync"
)

// Signal wakes every goroutine that waits for a change. A waiter takes the
// channel first, and then looks at the state.
type Signal struct {
	mu   sync.Mutex
	next chan struct{}
}

func (s *Signal) Wait() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

func (s *Signal) Fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next != nil {
		close(s.next)
		s.next = nil
	}
}

// Await returns once done is true. The caller holds mu, which is let go meanwhile.
func (s *Signal) Await(ctx context.Context, mu sync.Locker, done func() bool) error {
	for {
		changed := s.Wait()
		if done() {
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		mu.Lock()
	}
}
