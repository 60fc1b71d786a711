package save

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/node/transfer"
)

// quickChunk is the longest that a chunk may take for its push to gain a stream. When
// the link is the limit, more streams only fill its queues, and hide the push's progress.
const quickChunk = 50 * time.Millisecond

// stream sends each chunk when it is ready.
func (d *Draft) stream(ctx context.Context, out *transfer.Push) error {
	streams, ctx := errgroup.WithContext(ctx)
	next := 0 // in d.ready, under d.mu
	var running atomic.Int64
	var stream func() error
	stream = func() error {
		for {
			d.mu.Lock()
			err := d.grown.Await(ctx, &d.mu, func() bool { return next < len(d.ready) || d.index != nil })
			if err != nil || next == len(d.ready) {
				d.mu.Unlock()
				return err
			}
			c := d.ready[next]
			next++
			d.mu.Unlock()
			began := time.Now()
			send := func(moveOn func()) error { return out.SendSliced(ctx, c.Chunk, c.data, moveOn) }
			if err := d.saver.Sched.Stream(len(c.data), send); err != nil {
				return err
			}
			// The limit follows the cores that the agent has just now.
			if n := running.Load(); time.Since(began) < quickChunk && int(n) < max(2, d.saver.Sched.Width(transfer.Streams())) && running.CompareAndSwap(n, n+1) {
				streams.Go(stream)
			}
		}
	}
	// A second stream hides the round trip. A burst starts at the width that the last one reached.
	first := max(2, min(d.saver.streams.Load(), int64(d.saver.Sched.Width(2))))
	running.Store(first)
	for range first {
		streams.Go(stream)
	}
	defer func() { d.saver.streams.Store(running.Load()) }()
	return streams.Wait()
}
