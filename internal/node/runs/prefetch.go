package runs

import (
	"context"
	"sync"
	"time"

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

// yieldPrefetch lets go of a shard for which the rank has yet to ask. It is fetched again when it does.
func (k *rank) yieldPrefetch() {
	if rs := k.restore; rs != nil && rs.told && rs.cancel != nil && rs.copied == nil && rs.err == nil {
		rs.stop()
		k.restore = &recovery{round: rs.round, shard: rs.shard, arrays: rs.arrays, told: true}
	}
}

func (rs *recovery) yielded() bool { return rs.told && rs.shard != nil && rs.cancel == nil }

// startPrefetch does so once the leader has named the shard's source, unless it has been done.
func (k *rank) startPrefetch(rs *recovery) {
	host, rd := k.host, rs.round
	if k.restore != rs || rs.cancel != nil || rs.wished || rd.verdict() != nil {
		return
	}
	source := rd.source(k.id)
	if source == nil {
		return
	}
	id := source.Bundle.Id
	if rd.known[id] == nil {
		rd.known[id] = host.sources.Known(source.Bundle)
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
		err := k.prefetch(ctx, rs, reader, end)
		host.Lock()
		defer host.Unlock()
		rs.ended = true
		if k.restore == rs && err != nil {
			// A rank whose blocks have changed never asks for the shard that it saved.
			if rs.err = err; errcode.CodeOf(err) != errcode.NoRoom || rs.shard == nil {
				rd.fail(err)
			}
		}
		k.restoreNews.Fire()
	}()
}

// prefetch calls idle if nothing can be done before the rank asks for it.
func (k *rank) prefetch(ctx context.Context, rs *recovery, r *restore.Reader, idle func()) error {
	host := k.host
	shard, err := r.Shard(ctx, k.id)
	if err != nil {
		return err
	}
	window := r.OpenWindow(shard)
	host.Lock()
	rs.shard, rs.window = shard, window
	host.Unlock()
	k.restoreNews.Fire()
	if window != nil {
		time.AfterFunc(probeGrace, idle)
		served, err := window.Serve(ctx, k.restoreNews.Fire)
		host.Lock()
		rs.window, rs.slid = nil, served
		host.Unlock()
		window.Memory.Release()
		if k.restoreNews.Fire(); served || err != nil {
			return err
		}
	}
	return r.Prefetch(ctx, shard, restore.Prefetching{
		NoRoom: rs.round.noRoomFor(k.id),
		Placed: func(buffer *tier.Buffer) error {
			host.Lock()
			defer host.Unlock()
			if k.restore == rs {
				rs.buffer = buffer.Retain()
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
func (k *rank) Prefetch(ctx context.Context, want int64) (_ snapshot.Buffer, verified int64, _ func(), _ error) {
	k.host.Lock()
	defer k.host.Unlock()
	rs, err := k.awaitBytes(ctx, func(rs *recovery) bool {
		if verified = rs.front.reach(want); rs.window != nil {
			rs.window.Leave()
		}
		return rs.buffer != nil && verified >= max(1, want)
	})
	if err != nil {
		return nil, 0, nil, err
	} else if rs.slid {
		return nil, 0, nil, errNoProbe
	}
	if rs.ended {
		verified = rs.shard.Bytes
	}
	buffer := rs.buffer.Retain()
	return buffer, verified, sync.OnceFunc(buffer.Release), nil
}

// Slide implements snapshot.Rank.
func (k *rank) Slide(ctx context.Context, offset int64) (*snapshot.Stretch, error) {
	k.host.Lock()
	defer k.host.Unlock()
	s, there := &snapshot.Stretch{}, false
	rs, err := k.awaitBytes(ctx, func(rs *recovery) bool {
		if rs.window != nil {
			s.From, s.To, there = rs.window.Want(offset)
		}
		return there || rs.window == nil
	})
	switch {
	case err != nil:
		return nil, err
	case there:
		memory := rs.window.Memory
		memory.Hold()
		s.Window, s.Release = memory, sync.OnceFunc(memory.Release)
		return s, nil
	case rs.slid && offset >= rs.shard.Bytes:
		return &snapshot.Stretch{}, nil
	}
	return nil, nil
}

// awaitBytes waits until there says so, or the prefetch has ended. A failure ends the restore.
func (k *rank) awaitBytes(ctx context.Context, there func(*recovery) bool) (*recovery, error) {
	k.run.called(false)
	rs := k.restore
	if rs == nil || rs.shard == nil {
		return nil, errNoProbe
	}
	if rs.copied == nil {
		rs.copied = k.host.Sched.Restoring.Hold()
		rs.round.reviewWishes()
	}
	if err := k.awaitRound(ctx, func() bool {
		k.startPrefetch(rs)
		return there(rs) || rs.round.verdict() != nil || rs.ended
	}); err != nil {
		rs.round.fail(errcode.New(errcode.Timeout, "rank %d stopped waiting for its shard", k.id))
		_ = k.endRestore(ctx, nil)
		return nil, err
	}
	if rs.err != nil {
		rs.round.fail(rs.err)
	}
	if rs.round.verdict() != nil || rs.err != nil {
		return nil, k.endRestore(ctx, rs.err)
	}
	return rs, nil
}
