package agent

import (
	"context"
	"errors"
	"time"

	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
)

// staging says what else to do while a shard is brought into memory. Any field may be nil.
type staging struct {
	// take gives an empty buffer at once, or fails. Without it, the staging waits for room.
	take func(rank uint32, bytes int64) (*tier.Buffer, error)
	// placed sees the buffer before any chunk. It must pin it to keep it.
	placed func(*tier.Buffer) error
	// verified sees each chunk in its place, from several goroutines. It is not written
	// again. A background reader may show the buffer and the chunks more than once.
	verified func(bundle.Ref, []byte) error
}

// errOvertaken ends a background staging of a shard that a restore wants. What has arrived stays in the buffer.
var errOvertaken = errors.New("a restore took over the shard")

// fill makes the caller the only one to write a shard's buffer, until it calls
// done. The caller holds a.mu, but not for done.
func (r *reader) fill(ctx context.Context, key tier.Key) (_ context.Context, done func(), _ error) {
	a := r.a
	err := a.await(ctx, func() bool {
		overtake, busy := a.filling[key]
		if overtake != nil && !r.background {
			overtake(errOvertaken)
		}
		return !busy
	})
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	if a.filling[key] = nil; r.background {
		a.filling[key] = cancel
	}
	return ctx, func() {
		cancel(nil)
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.filling, key)
		a.wake.fire()
	}, nil
}

// stage verifies every chunk of a shard into a buffer. What is in memory already is verified where it lies.
func (r *reader) stage(ctx context.Context, s *bundle.Shard, how staging) error {
	for {
		if err := r.stageOnce(ctx, s, how); !errors.Is(err, errOvertaken) {
			return err
		}
		select {
		case <-time.After(retryDelay): // for the restore to start
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (r *reader) stageOnce(ctx context.Context, s *bundle.Shard, how staging) error {
	a := r.a
	key := keyOf(r.index, s.Rank)
	a.mu.Lock()
	ctx, done, err := r.fill(ctx, key)
	if err != nil {
		a.mu.Unlock()
		return err
	}
	defer done()
	buffer, empty, err := a.bufferFor(ctx, key, s.Bytes, how)
	a.mu.Unlock()
	if err != nil {
		return err
	}
	defer buffer.Release()
	if how.placed != nil {
		if err := how.placed(buffer); err != nil {
			return err
		}
	}
	if err := a.staging.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer a.staging.Release(1)
	err = r.read(ctx, &order{
		refs: s.Refs(), skipMemory: empty, deliver: how.verified,
		place: func(ref bundle.Ref) []byte { return buffer.Chunk(s.Bytes, ref.Chunk) },
	})
	if err == nil {
		buffer.Complete()
	}
	return err
}

// bufferFor pins the buffer that holds key, or else an empty one.
func (a *Agent) bufferFor(ctx context.Context, key tier.Key, bytes int64, how staging) (buffer *tier.Buffer, empty bool, err error) {
	take := how.take
	if take == nil {
		take = a.pool.Take
	}
	waitErr := a.awaitFor(ctx, a.config.RestoreWait, func() bool {
		if buffer, err = a.pool.Find(key), nil; buffer != nil {
			return true
		}
		if buffer, err = take(key.Rank, bytes); err == nil {
			buffer.Label(key, false)
			empty = true
		}
		return how.take != nil || !errors.Is(err, tier.ErrFull) || tier.Round(bytes) > a.config.Memory
	})
	switch {
	case waitErr != nil:
		return nil, false, waitErr
	case err != nil && how.take == nil:
		return nil, false, fault.New(fault.NoRoom, "node %s cannot restore rank %d: %w; %s",
			a.config.Name, key.Rank, explainFull(err, "memory", bytes, a.pool.Usage), memoryAdvice(err))
	}
	return buffer, empty, err
}
