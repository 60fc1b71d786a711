package runs

import (
	"context"
	"sync"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/restore"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
)

// front is how far a shard is verified from its start, with no gap.
type front struct {
	mu     sync.Mutex
	chunks uint32
	beyond map[uint32]bool
	want   int64 // the bytes that the rank waits for
}

// add notes a verified chunk, and reports whether that ends the rank's wait.
func (f *front) add(chunk uint32) (awaited bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.beyond == nil {
		f.beyond = map[uint32]bool{}
	}
	f.beyond[chunk] = true
	before := f.bytes()
	for ; f.beyond[f.chunks]; f.chunks++ {
		delete(f.beyond, f.chunks)
	}
	return before < f.want && f.want <= f.bytes()
}

func (f *front) bytes() int64 { return int64(f.chunks) * bundle.ChunkBytes }

// reach returns the verified bytes, and notes how many the rank wants.
func (f *front) reach(want int64) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.want = want
	return f.bytes()
}

func (k *rank) startPrefetch(source *pb.Source) {
	host, rs := k.host, k.restore
	rd := rs.round
	id := source.Bundle.Id
	if rd.known[id] == nil {
		rd.known[id] = &restore.Known{}
	}
	reader := host.sources.NewReader(rd.known[id], &rd.tiers, func() *pb.Source {
		if newer := rd.source(k.id); newer.GetBundle().GetId() == id {
			source = newer
		}
		return source
	})
	reader.Workers = min(max(2, 2*restore.PrefetchShards/len(k.run.ranks)), restore.PrefetchShards)
	var ctx context.Context
	ctx, rs.cancel = context.WithCancel(host.Life)
	end := host.Sched.Restoring.Hold()
	go func() {
		defer end()
		defer reader.Close()
		err := k.prefetch(ctx, rs, reader)
		host.Lock()
		defer host.Unlock()
		rs.ended = true
		if k.restore == rs && err != nil {
			rs.err = err
			rd.fail(err)
		}
		k.restoreNews.Fire()
	}()
}

func (k *rank) prefetch(ctx context.Context, rs *recovery, r *restore.Reader) error {
	host := k.host
	shard, err := r.Shard(ctx, k.id)
	if err != nil {
		return err
	}
	host.Lock()
	rs.shard = shard
	host.Unlock()
	k.restoreNews.Fire()
	return r.Prefetch(ctx, shard, restore.Prefetching{
		Placed: func(buffer *tier.Buffer) error {
			host.Lock()
			defer host.Unlock()
			if k.restore == rs {
				rs.buffer = buffer.Pin()
			}
			return nil
		},
		Verified: func(ref bundle.Ref, _ []byte) error {
			// The last bytes are given only when the prefetch has ended, which wakes the rank.
			if int(ref.Chunk)+1 < len(shard.Hashes) && rs.front.add(ref.Chunk) {
				k.restoreNews.Fire()
			}
			return nil
		},
	})
}

var errNoProbe = errcode.New(errcode.Invalid, "there is no checkpoint to restore: call kedge_probe first")

// Prefetch implements snapshot.Rank.
func (k *rank) Prefetch(ctx context.Context, want int64) (snapshot.Buffer, int64, func(), error) {
	k.host.Lock()
	defer k.host.Unlock()
	k.run.called(false)
	rs := k.restore
	if rs == nil || rs.shard == nil {
		return nil, 0, nil, errNoProbe
	}
	if rs.copied == nil {
		rs.copied = k.host.Sched.Restoring.Hold()
		rs.round.reviewWishes()
	}
	var verified int64
	err := k.awaitRound(ctx, func() bool {
		verified = rs.front.reach(want)
		return rs.round.verdict() != nil || rs.ended || rs.buffer != nil && verified >= max(1, want)
	})
	if err != nil {
		rs.round.fail(errcode.New(errcode.Timeout, "rank %d stopped waiting for its shard", k.id))
		_ = k.endRestore(ctx, nil)
		return nil, 0, nil, err
	}
	if rs.round.verdict() != nil || rs.err != nil {
		return nil, 0, nil, k.endRestore(ctx, rs.err)
	}
	if rs.ended {
		verified = rs.shard.Bytes
	}
	buffer := rs.buffer.Pin()
	return buffer, verified, sync.OnceFunc(buffer.Release), nil
}
