package agent

import (
	"context"
	"errors"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

func (t *task) fetch(ctx context.Context) error {
	a, r := t.a, t.reader
	r.mending = true
	if err := r.readIndex(ctx); err != nil {
		return err
	}
	x, why := r.index, repair
	if h := a.held(x.ID); h != nil {
		if good, err := t.mend(ctx, h); good || err != nil {
			return err
		}
		why = mending
	}
	in := a.newIntake(x.ID, why)
	defer in.Close()
	var streamed []bundle.Ref
	for i := range x.Shards {
		s := &x.Shards[i]
		if err := t.stageInto(ctx, in, s); errors.Is(err, tier.ErrFull) {
			streamed = append(streamed, s.Refs()...)
		} else if err != nil {
			return err
		}
	}
	err := r.read(ctx, &order{refs: streamed, deliver: func(ref bundle.Ref, data []byte) error {
		return in.Put(ctx, chunkOf(x, ref), func(dst []byte) error {
			copy(dst, data)
			return nil
		})
	}})
	if err == nil {
		err = in.Seal(ctx, x)
	}
	if err == nil && a.disk != nil {
		err = in.Synced(ctx)
	}
	return err
}

func chunkOf(x *bundle.Index, ref bundle.Ref) transfer.Chunk {
	return transfer.Chunk{Ref: ref, ShardBytes: x.Shard(ref.Rank).Bytes, Hash: x.Hash(ref)}
}

// stageInto gives a new copy the buffer that a restore of the shard would use, so a
// node that replaces another fetches and holds the shard once. It fails with tier.ErrFull
// if that buffer could not be spared until the disk has it.
func (t *task) stageInto(ctx context.Context, in *intake, s *bundle.Shard) error {
	a, take := t.a, t.a.pool.Take
	if a.disk != nil {
		take = a.pool.Borrow
	}
	if in.purpose == mending || a.disk != nil && !a.pool.CanBorrow(s.Rank, s.Bytes) {
		return tier.ErrFull
	}
	if !in.enter() {
		return errGivenUp
	}
	defer in.busy.Done()
	var p *part
	return t.reader.stage(ctx, s, staging{
		take: take,
		placed: func(buffer *tier.Buffer) (err error) {
			in.mu.Lock()
			defer in.mu.Unlock()
			if p, err = in.admitInto(buffer, s.Rank, s.Bytes); err == nil && p.buffer.ID() != buffer.ID() {
				return errGivenUp
			}
			return err
		},
		verified: func(ref bundle.Ref, data []byte) error {
			in.mu.Lock()
			_, have := p.hashes[ref.Chunk]
			in.mu.Unlock()
			if !have {
				in.accept(chunkOf(t.reader.index, ref), data, func() {})
			}
			return nil
		},
	})
}

// mend makes good what is in memory, and reports whether the disk needs nothing either.
func (t *task) mend(ctx context.Context, h *holding) (good bool, err error) {
	a, r := t.a, t.reader
	for i := range r.index.Shards {
		if s := &r.index.Shards[i]; a.pool.Has(keyOf(r.index, s.Rank)) {
			if err := r.stage(ctx, s, staging{}); err != nil {
				return false, err
			}
		}
	}
	if a.disk == nil {
		return true, nil
	}
	if h.intake != nil {
		return h.intake.Synced(ctx) == nil, ctx.Err()
	}
	return t.checkFile(ctx, h) == nil, ctx.Err()
}
