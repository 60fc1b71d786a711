package tasks

import (
	"context"
	"math"
	"slices"
	"sync"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/restore"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/tier"
)

const (
	// coderBytes is about the memory that compressing and checking one chunk takes.
	coderBytes = 8 << 20
	// packRank stands for a rank in the pool, so that each pack finds the last one's buffer.
	packRank = math.MaxUint32 - 1
)

// pack is a bundle's file for the store, in the making or made. One drain reads it, once.
type pack struct {
	*spool
	root   []byte
	cancel context.CancelFunc
	ended  chan struct{}
}

// startPack compresses the bundle whose index r has read. If whole is set and there is
// room, it does so at once, in a burst. Otherwise it keeps just ahead of the drain.
func (set *Set) startPack(ctx context.Context, r *restore.Reader, whole bool) (*pack, error) {
	ctx, cancel := context.WithCancel(ctx)
	p := &pack{spool: &spool{ctx: ctx}, root: r.Bundle.Root, cancel: cancel, ended: make(chan struct{})}
	r.Workers = sched.LeastCoders
	if whole && set.findRoom(p.spool, r.Index) {
		r.Workers = max(r.Workers, min(set.Sched.Width(r.Workers), r.Workers+max(set.held.Ring.Size()*blockBytes, int(r.Index.Bytes()/4))/coderBytes))
	} else {
		var err error
		if p.memory, p.free, err = tier.Scratch(windowBlocks * blockBytes); err != nil {
			cancel()
			return nil, err
		}
	}
	go func() {
		defer close(p.ended)
		p.end(set.encode(ctx, r, p.spool))
		set.Sched.Scratch.Rest()
	}()
	return p, nil
}

// findRoom gives a spool room for a whole bundle, if that cannot cost a checkpoint its own.
func (set *Set) findRoom(s *spool, x *bundle.Index) bool {
	// A chunk is never stored larger than it is, and its place takes less than its hash.
	bytes := (x.Bytes() + 2*int64(len(x.Encode())) + tier.Block + blockBytes) / blockBytes * blockBytes
	if bytes <= windowBlocks*blockBytes {
		return false
	}
	set.Lock()
	checkpoint := bytes * int64(set.Orders.Copies)
	kept := int64(set.Orders.Keep)
	set.Unlock()
	if set.held.Disk != nil {
		file, err := set.held.Disk.Spool(bytes, 2*checkpoint)
		if err == nil {
			s.file, s.ring, s.free = file, set.held.Ring, file.Close
			s.writes.Limit = func() int { return spoolWrites }
		}
		return err == nil
	}
	if (kept+3)*checkpoint > set.held.Caps.Memory {
		return false
	}
	buffer, err := set.held.Pool.TakeOptional(packRank, bytes)
	if err != nil {
		return false
	}
	if buffer.Allocated(s.ctx) != nil {
		buffer.Release()
		return false
	}
	s.memory, s.free = buffer.Bytes()[:bytes], buffer.Release
	return true
}

func (p *pack) close() {
	p.cancel()
	<-p.ended
	p.free()
}

// encode copies each chunk out of memory before it compresses it, so no rank ever waits for a buffer that it reads.
func (set *Set) encode(ctx context.Context, r *restore.Reader, s *spool) error {
	x := r.Index
	out, err := bundle.NewWriter(s, x.ID)
	if err != nil {
		return err
	}
	var writing sync.Mutex
	err = r.Read(ctx, &restore.Order{Refs: x.Refs(), Deliver: func(ref bundle.Ref, data []byte) error {
		set.Sched.AwaitPauses(ctx)
		room, release, err := set.Sched.Scratch.Take()
		if err != nil {
			return err
		}
		defer release()
		packed, err := set.packChunk(x, ref, room, data)
		if err != nil {
			return err
		}
		if packed.Fallback != nil {
			set.Log.Error("a chunk did not survive compression and is stored raw; check this node's memory, and report this", "error", packed.Fallback)
		}
		writing.Lock()
		defer writing.Unlock()
		s.covered += int64(len(data))
		return out.Put(packed)
	}})
	if err == nil {
		_, err = out.Finish(x)
	}
	return err
}

func (set *Set) packChunk(x *bundle.Index, ref bundle.Ref, room, data []byte) (packed bundle.Packed, err error) {
	proof, release, err := set.Sched.Scratch.Take()
	if err != nil {
		return packed, err
	}
	defer release()
	err = set.Sched.Code(len(data), func() (err error) {
		packed, err = x.PackInto(ref, room, proof, data)
		return err
	})
	return packed, err
}

// early is a pack that the leader has ordered ahead of its drain, so that all nodes compress at once.
type early struct {
	cancel  context.CancelFunc
	started chan struct{}
	pack    *pack // once started; nil if there was no room
	taken   bool  // by a drain
}

// packEarly starts the packs that are ordered, and gives up those that no longer are.
func (set *Set) packEarly(ids []uint64) {
	for id, e := range set.early {
		if !slices.Contains(ids, id) {
			delete(set.early, id)
			if !e.taken {
				go e.close()
			}
		}
	}
	for _, id := range ids {
		// With a free core, compressing as the drain goes costs nothing, and saves work for the disk.
		if b := set.held.Describe(id); set.early[id] == nil && b != nil && set.Sched.Filled() && !set.drains(id) {
			ctx, cancel := context.WithCancel(set.Life)
			e := &early{cancel: cancel, started: make(chan struct{})}
			set.early[id] = e
			r := set.sources.NewReader(&restore.Known{}, &restore.Tally{}, func() *pb.Source { return &pb.Source{Bundle: b} })
			r.Background = true
			go func() {
				defer close(e.started)
				if r.ReadIndex(ctx) == nil {
					e.pack, _ = set.startPack(ctx, r, true) // the drain tries again, and reports
				}
			}()
		}
	}
}

func (set *Set) drains(id uint64) bool {
	return slices.ContainsFunc(set.Orders.Tasks, func(t *pb.Task) bool { return t.Kind == pb.Task_DRAIN && t.Source.GetBundle().GetId() == id })
}

// takeEarly hands over the early pack of a bundle, if there is one. It is then the caller's to close.
func (set *Set) takeEarly(id uint64) *early {
	set.Lock()
	defer set.Unlock()
	e := set.early[id]
	if e == nil || e.taken {
		return nil
	}
	e.taken = true
	return e
}

func (e *early) close() {
	e.cancel()
	if <-e.started; e.pack != nil {
		e.pack.close()
	}
}
