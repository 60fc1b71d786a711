package restore

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/tier"
)

// Shards are read ahead side by side until aheadChunks are wanted, of which no shard counts for more than aheadEach.
// Fewer would leave a distant store idle. With more, ranks that come early would all get their shards at the very end.
const aheadChunks, aheadEach = 32, 8

// ReadAhead brings the shards of ranks that have yet to start into memory, as far as there is room to spare.
// Their restore verifies them again, and fetches what is missing.
func (r *Reader) ReadAhead(ctx context.Context, wanted []*pb.Span) error {
	src := r.src
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	src.Lock()
	r.known = src.Known(r.Bundle)
	src.ahead[string(r.Bundle.Root)], src.guessing[r] = r.known, cancel
	src.readAhead[r.tiers] = r.Bundle.Id
	vacated := func() bool { return !src.held.HasRanksBesides(wanted) }
	occupied := !vacated()
	src.Unlock()
	err := r.shardsAhead(ctx, wanted)
	if err == nil && occupied { // the ranks that are moving to another node will leave their buffers
		src.Lock()
		err = src.Await(ctx, vacated)
		src.Unlock()
		if err == nil {
			err = r.shardsAhead(ctx, wanted)
		}
	}
	src.Lock()
	delete(src.guessing, r)
	src.Unlock()
	if errors.Is(context.Cause(ctx), tier.ErrFull) {
		return nil
	}
	return err
}

// YieldMemory ends all reading ahead. The caller holds the board's lock.
func (src *Sources) YieldMemory() {
	for _, cancel := range src.guessing {
		cancel(tier.ErrFull)
	}
}

func (r *Reader) shardsAhead(ctx context.Context, wanted []*pb.Span) error {
	src := r.src
	defer r.known.forgetLayout() // the file may be written anew before the ranks come
	if err := r.ReadIndex(ctx); err != nil {
		return err
	}
	var keys []tier.Key
	for i := range r.Index.Shards {
		if rank := r.Index.Shards[i].Rank; ranks.Contains(wanted, rank) {
			keys = append(keys, holdings.KeyOf(r.Index, rank))
		}
	}
	src.held.Pool.AwaitRanks(wanted, keys)
	defer src.Sched.Restoring.Hold()()
	group, reading := errgroup.WithContext(ctx)
	window := semaphore.NewWeighted(aheadChunks)
	for _, key := range keys {
		s := r.Index.Shard(key.Rank)
		weight := int64(min(max(1, len(s.Hashes)), aheadEach))
		if window.Acquire(reading, weight) != nil {
			break
		}
		group.Go(func() error {
			defer window.Release(weight)
			return r.shardAhead(reading, s)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

func (r *Reader) shardAhead(ctx context.Context, s *bundle.Shard) error {
	src, key := r.src, holdings.KeyOf(r.Index, s.Rank)
	done, err := src.fillAlone(ctx, key)
	if err != nil {
		return err
	}
	defer done()
	begun := src.held.Pool.Knows(key)
	buffer, err := src.held.Pool.StageAhead(key, s.Bytes)
	if errors.Is(err, tier.ErrFull) {
		return nil
	} else if buffer == nil {
		return err
	}
	defer buffer.Release()
	src.Lock()
	own := src.NewReader(r.known, r.tiers, r.latest)
	src.Unlock()
	defer own.Close()
	own.Index, own.Workers = r.Index, PrefetchShards
	err = own.fill(ctx, s, buffer, begun, func(bundle.Ref, []byte) error {
		if src.held.Pool.Squeezed() { // the pin would keep the memory from the ranks
			return tier.ErrFull
		}
		return nil
	})
	if errors.Is(err, tier.ErrFull) {
		return nil
	}
	return err
}

// Known returns what has been read ahead about a bundle, so that a restore need not ask the store or a holder
// for the index of shards that are here. The caller holds the board's lock.
func (src *Sources) Known(b *pb.Bundle) *Known {
	if known := src.ahead[string(b.Root)]; known != nil {
		return known
	}
	return &Known{}
}

// EndReadAhead says that the ranks are past their restore. The caller holds the board's lock.
func (src *Sources) EndReadAhead() {
	clear(src.ahead)
	clear(src.readAhead)
}

// ReadAheadOf returns from where some bundles were read ahead. The caller holds the board's lock.
func (src *Sources) ReadAheadOf(wanted func(bundle uint64) bool) *pb.TierBytes {
	all := &pb.TierBytes{}
	for t, bundle := range src.readAhead {
		if wanted(bundle) {
			all.Disk, all.Peer, all.Store = all.Disk+t.disk.Load(), all.Peer+t.peer.Load(), all.Store+t.store.Load()
		}
	}
	return all
}
