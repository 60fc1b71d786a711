package restore

import (
	"context"
	"errors"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/tier"
)

// NoRoom is told again and again why a rank waits for a buffer, and then nil. The wait lasts until it returns an error.
// It is called with the board's lock held.
type NoRoom func(why error) (verdict error)

// Prefetching says what else to do while a shard is brought into memory. Any field may be nil.
type Prefetching struct {
	NoRoom NoRoom
	// Placed sees the buffer before any chunk. It must pin it to keep it.
	Placed func(*tier.Buffer) error
	// Verified sees each chunk in its place, from several goroutines. It is not written again.
	Verified func(bundle.Ref, []byte) error
}

// Prefetch verifies every chunk of a shard into a buffer. What is in a buffer already is verified and unpacked where it lies.
func (r *Reader) Prefetch(ctx context.Context, s *bundle.Shard, how Prefetching) error {
	src := r.src
	key := holdings.KeyOf(r.Index, s.Rank)
	done, err := src.fillAlone(ctx, key)
	if err != nil {
		return err
	}
	defer done()
	src.Lock()
	known := src.held.Pool.Knows(key)
	buffer, err := src.bufferFor(ctx, key, s.Bytes)
	if how.NoRoom != nil && src.mayFitLater(err, s.Bytes) {
		src.Unlock()
		r.YieldStore() // no drain starts while a node has a turn
		src.Lock()
		buffer, err = src.awaitBuffer(ctx, key, s.Bytes, how.NoRoom)
	}
	src.Unlock()
	if err != nil {
		return err
	}
	defer buffer.Release()
	if how.Placed != nil {
		if err := how.Placed(buffer); err != nil {
			return err
		}
	}
	return r.fill(ctx, s, buffer, known, how.Verified)
}

// fillAlone waits until nobody else is bringing a shard into memory, and keeps it so until done.
func (src *Sources) fillAlone(ctx context.Context, key tier.Key) (done func(), err error) {
	src.Lock()
	defer src.Unlock()
	if err := src.Await(ctx, func() bool { return !src.filling[key] }); err != nil {
		return nil, err
	}
	src.filling[key] = true
	return func() {
		src.Lock()
		defer src.Unlock()
		delete(src.filling, key)
		src.Wake.Fire()
	}, nil
}

// fill verifies every chunk of a shard into its buffer, which has some of them if it was begun.
func (r *Reader) fill(ctx context.Context, s *bundle.Shard, buffer *tier.Buffer, begun bool, verified func(bundle.Ref, []byte) error) error {
	if err := r.src.prefetching.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer r.src.prefetching.Release(1)
	began := time.Now()
	err := r.Read(ctx, &Order{
		Refs: s.Refs(), skipBuffers: !begun, Deliver: verified,
		Place: func(ref bundle.Ref) []byte { return buffer.Chunk(s.Bytes, ref.Chunk) },
	})
	if err == nil {
		buffer.Complete()
		r.src.Log.Info("read a shard", "rank", s.Rank, "took_s", time.Since(began).Seconds())
	}
	return err
}

// bufferFor is stage, but waits for the room that the node can make by itself. The caller holds the board's lock.
func (src *Sources) bufferFor(ctx context.Context, key tier.Key, bytes int64) (buffer *tier.Buffer, err error) {
	if err := src.held.AwaitRoom(ctx, src.Patience, func() bool {
		buffer, err = src.stage(key, bytes)
		return !src.mayFitLater(err, bytes)
	}); err != nil {
		return nil, err
	}
	return buffer, err
}

// awaitBuffer goes on from bufferFor. Only the leader can free any more, so it says when to give up.
func (src *Sources) awaitBuffer(ctx context.Context, key tier.Key, bytes int64, noRoom NoRoom) (*tier.Buffer, error) {
	defer src.Sched.Restoring.Prop()()
	defer noRoom(nil) //nolint:errcheck // the wait is over
	for {
		buffer, err := src.stage(key, bytes)
		if !src.mayFitLater(err, bytes) {
			return buffer, err
		} else if err := noRoom(err); err != nil {
			return nil, err
		} else if err := src.AwaitFor(ctx, retryDelay, func() bool { return false }); err != nil {
			return nil, err
		}
	}
}

func (src *Sources) mayFitLater(err error, bytes int64) bool {
	return errors.Is(err, tier.ErrFull) && tier.Round(bytes) <= src.held.Caps.Memory
}

func (src *Sources) stage(key tier.Key, bytes int64) (*tier.Buffer, error) {
	buffer, err := src.held.Pool.Stage(key, bytes)
	if err != nil {
		return nil, errcode.New(errcode.NoRoom, "node %s cannot restore rank %d: %w; %s",
			src.Name, key.Rank, holdings.ExplainFull(err, "memory", bytes, src.held.Pool.Usage), holdings.MemoryAdvice(err))
	}
	return buffer, nil
}
