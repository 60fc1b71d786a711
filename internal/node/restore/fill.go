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

// Prefetching says what else to do while a shard is brought into memory. Any field may be nil.
type Prefetching struct {
	// Take gives an empty buffer at once, or fails. Without it, the prefetching waits for room.
	Take func(rank uint32, bytes int64) (*tier.Buffer, error)
	// Placed sees the buffer before any chunk. It must pin it to keep it.
	Placed func(*tier.Buffer) error
	// Verified sees each chunk in its place, from several goroutines. It is not written
	// again. A background reader may show the buffer and the chunks more than once.
	Verified func(bundle.Ref, []byte) error
}

// errOvertaken ends a background prefetching of a shard that a restore wants. What has arrived stays in the buffer.
var errOvertaken = errors.New("a restore took over the shard")

// fill makes the caller the only one to write a shard's buffer, until it calls
// done. The caller holds the board's lock, but not for done.
func (r *Reader) fill(ctx context.Context, key tier.Key) (_ context.Context, done func(), _ error) {
	src := r.src
	err := src.Await(ctx, func() bool {
		overtake, busy := src.filling[key]
		if overtake != nil && !r.Background {
			overtake(errOvertaken)
		}
		return !busy
	})
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	if src.filling[key] = nil; r.Background {
		src.filling[key] = cancel
	}
	return ctx, func() {
		cancel(nil)
		src.Lock()
		defer src.Unlock()
		delete(src.filling, key)
		src.Wake.Fire()
	}, nil
}

// Prefetch verifies every chunk of a shard into a buffer. What is in memory already is verified where it lies.
func (r *Reader) Prefetch(ctx context.Context, s *bundle.Shard, how Prefetching) error {
	for {
		if err := r.prefetchOnce(ctx, s, how); !errors.Is(err, errOvertaken) {
			return err
		}
		select {
		case <-time.After(retryDelay): // for the restore to start
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (r *Reader) prefetchOnce(ctx context.Context, s *bundle.Shard, how Prefetching) error {
	src := r.src
	key := holdings.KeyOf(r.Index, s.Rank)
	src.Lock()
	ctx, done, err := r.fill(ctx, key)
	if err != nil {
		src.Unlock()
		return err
	}
	defer done()
	buffer, empty, err := src.bufferFor(ctx, key, s.Bytes, how)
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
	if err := src.prefetching.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer src.prefetching.Release(1)
	err = r.Read(ctx, &Order{
		Refs: s.Refs(), skipMemory: empty, Deliver: how.Verified,
		Place: func(ref bundle.Ref) []byte { return buffer.Chunk(s.Bytes, ref.Chunk) },
	})
	if err == nil {
		buffer.Complete()
	}
	return err
}

// bufferFor pins the buffer that holds key, or else an empty one.
func (src *Sources) bufferFor(ctx context.Context, key tier.Key, bytes int64, how Prefetching) (buffer *tier.Buffer, empty bool, err error) {
	take := how.Take
	if take == nil {
		take = src.held.Pool.Take
	}
	waitErr := src.AwaitFor(ctx, src.Patience, func() bool {
		if buffer, err = src.held.Pool.Find(key), nil; buffer != nil {
			return true
		}
		if buffer, err = take(key.Rank, bytes); err == nil {
			buffer.Label(key, false)
			empty = true
		}
		return how.Take != nil || !errors.Is(err, tier.ErrFull) || tier.Round(bytes) > src.held.Caps.Memory
	})
	switch {
	case waitErr != nil:
		return nil, false, waitErr
	case err != nil && how.Take == nil:
		return nil, false, errcode.New(errcode.NoRoom, "node %s cannot restore rank %d: %w; %s",
			src.Name, key.Rank, holdings.ExplainFull(err, "memory", bytes, src.held.Pool.Usage), holdings.MemoryAdvice(err))
	}
	return buffer, empty, err
}
