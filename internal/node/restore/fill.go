package restore

import (
	"context"
	"errors"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/tier"
)

// Prefetching says what else to do while a shard is brought into memory. Either field may be nil.
type Prefetching struct {
	// Placed sees the buffer before any chunk. It must pin it to keep it.
	Placed func(*tier.Buffer) error
	// Verified sees each chunk in its place, from several goroutines. It is not written again.
	Verified func(bundle.Ref, []byte) error
}

// Prefetch verifies every chunk of a shard into a buffer. What is in a buffer already is verified and unpacked where it lies.
func (r *Reader) Prefetch(ctx context.Context, s *bundle.Shard, how Prefetching) error {
	src := r.src
	key := holdings.KeyOf(r.Index, s.Rank)
	src.Lock()
	if err := src.Await(ctx, func() bool { return !src.filling[key] }); err != nil {
		src.Unlock()
		return err
	}
	src.filling[key] = true
	defer func() {
		src.Lock()
		defer src.Unlock()
		delete(src.filling, key)
		src.Wake.Fire()
	}()
	known := src.held.Pool.Knows(key)
	buffer, err := src.bufferFor(ctx, key, s.Bytes)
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
		Refs: s.Refs(), skipBuffers: !known, Deliver: how.Verified,
		Place: func(ref bundle.Ref) []byte { return buffer.Chunk(s.Bytes, ref.Chunk) },
	})
	if err == nil {
		buffer.Complete()
	}
	return err
}

// bufferFor is Pool.Stage, but waits for room. The caller holds the board's lock.
func (src *Sources) bufferFor(ctx context.Context, key tier.Key, bytes int64) (buffer *tier.Buffer, err error) {
	waitErr := src.held.AwaitRoom(ctx, src.Patience, func() bool {
		buffer, err = src.held.Pool.Stage(key, bytes)
		return !errors.Is(err, tier.ErrFull) || tier.Round(bytes) > src.held.Caps.Memory
	})
	switch {
	case waitErr != nil:
		return nil, waitErr
	case err != nil:
		return nil, errcode.New(errcode.NoRoom, "node %s cannot restore rank %d: %w; %s",
			src.Name, key.Rank, holdings.ExplainFull(err, "memory", bytes, src.held.Pool.Usage), holdings.MemoryAdvice(err))
	}
	return buffer, nil
}
