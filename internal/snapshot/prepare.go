package snapshot

import (
	"context"
	"sync"
	"time"
)

const (
	// A rank keeps eight mappings; these must not push out those in use.
	maxPrepared = 4
	// A rank that is frozen, or in a long snapshot, cannot hold buffers for ever.
	mappingTimeout = 30 * time.Second
)

// serveSide answers the rank's helper thread until the side socket closes.
func (s *session) serveSide(connected context.Context) {
	// A rank has one preparation at a time, and says kindMapped to end it.
	sizes, mapped := make(chan int64, 1), make(chan struct{}, 1)
	var preparer sync.WaitGroup
	preparer.Go(func() {
		for bytes := range sizes {
			s.prepare(connected, bytes, mapped)
		}
	})
	defer preparer.Wait()
	defer close(mapped)
	defer close(sizes)
	for {
		m, err := receive(s.side)
		m.close()
		switch {
		case err != nil:
			return
		case m.kind == kindEnded:
			offer(s.ended, struct{}{})
		case m.kind == kindMapped:
			offer(mapped, struct{}{})
		case m.kind == kindPrepare:
			offer(sizes, int64(min(m.arg[0], maxBytes)))
		}
	}
}

// offer sends value, unless the channel already holds one.
func offer[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}

// prepare sends the rank its likely buffers, and holds them until it has mapped them.
func (s *session) prepare(ctx context.Context, bytes int64, mapped <-chan struct{}) {
	buffers, release := s.rank.Prepare(ctx, bytes)
	if release != nil {
		defer release()
	}
	select {
	case <-mapped: // came late for the previous buffers
	default:
	}
	// A call that comes before the pages exist can then take a buffer all the same.
	buffers = buffers[:min(len(buffers), maxPrepared)]
	for _, b := range buffers {
		sendBuffer(s.side, message{kind: kindBuffer}, b)
	}
	for _, b := range buffers {
		if b.Allocated(ctx) == nil && ctx.Err() == nil {
			send(s.side, message{kind: kindAllocated, arg: [4]uint64{b.ID()}})
		}
	}
	send(s.side, message{kind: kindPrepared})
	select {
	case <-mapped:
	case <-time.After(mappingTimeout):
	}
}
