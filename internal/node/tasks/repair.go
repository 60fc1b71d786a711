package tasks

import (
	"context"
	"errors"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/restore"
	"halyard.example/kedge/internal/node/tier"
)

func (t *task) fetch(ctx context.Context) error {
	set, r := t.set, t.reader
	r.Mending = true
	if err := r.ReadIndex(ctx); err != nil {
		return err
	}
	x, why := r.Index, holdings.Repair
	if h := set.held.Get(x.ID); h != nil {
		if good, err := t.mend(ctx, h); good || err != nil {
			return err
		}
		why = holdings.Mending
	}
	in := set.held.NewIntake(x.ID, why)
	defer in.Close()
	var streamed []bundle.Ref
	for i := range x.Shards {
		s := &x.Shards[i]
		if why == holdings.Mending {
			streamed = append(streamed, s.Refs()...)
		} else if err := t.prefetchInto(ctx, in, s); errors.Is(err, tier.ErrFull) {
			streamed = append(streamed, s.Refs()...)
		} else if err != nil {
			return err
		}
	}
	err := r.Read(ctx, &restore.Order{Refs: streamed, Deliver: func(ref bundle.Ref, data []byte) error {
		return in.Put(ctx, holdings.ChunkOf(x, ref), func(dst []byte) error {
			data = data[copy(dst, data):]
			return nil
		})
	}})
	if err == nil {
		err = in.Seal(ctx, x)
	}
	if err == nil && set.held.Disk != nil {
		err = in.Synced(ctx)
	}
	return err
}

// prefetchInto gives a new copy the buffer that a restore of the shard would use, so a
// node that replaces another fetches and holds the shard once. It fails with tier.ErrFull
// if that buffer could not be tied up until the disk has it.
func (t *task) prefetchInto(ctx context.Context, in *holdings.Intake, s *bundle.Shard) error {
	set, take := t.set, t.set.held.Pool.Take
	if set.held.Disk != nil {
		take = set.held.Pool.Borrow
	}
	if set.held.Disk != nil && !set.held.Pool.CanBorrow(s.Rank, s.Bytes) {
		return tier.ErrFull
	}
	if !in.Enter() {
		return holdings.ErrGivenUp
	}
	defer in.Leave()
	return t.reader.Prefetch(ctx, s, restore.Prefetching{
		Take: take,
		Placed: func(buffer *tier.Buffer) error {
			admitted, err := in.Admit(buffer, s.Rank, s.Bytes)
			if err == nil && admitted.ID() != buffer.ID() {
				return holdings.ErrGivenUp
			}
			return err
		},
		Verified: func(ref bundle.Ref, data []byte) error {
			in.Accept(holdings.ChunkOf(t.reader.Index, ref), data)
			return nil
		},
	})
}

// mend makes good what is in memory, and reports whether the disk needs nothing either.
func (t *task) mend(ctx context.Context, h *holdings.Holding) (good bool, err error) {
	set, r := t.set, t.reader
	for i := range r.Index.Shards {
		if s := &r.Index.Shards[i]; set.held.Pool.Has(holdings.KeyOf(r.Index, s.Rank)) {
			if err := r.Prefetch(ctx, s, restore.Prefetching{}); err != nil {
				return false, err
			}
		}
	}
	if set.held.Disk == nil {
		return true, nil
	}
	if h.Intake != nil {
		return h.Intake.Synced(ctx) == nil, ctx.Err()
	}
	return r.CheckFile(ctx, h) == nil, ctx.Err()
}
