package holdings

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

// backing is where an intake puts its chunks: a tier.File or a tier.Kept.
type backing interface {
	Reserve(rank uint32, bytes int64) error
	Put(ctx context.Context, ref bundle.Ref, length int, fill tier.Fill) error
	Add(ctx context.Context, ref bundle.Ref, chunk bundle.Sealed) error
	Abort()
}

// Intake is a copy in the making, on the disk or else in memory. It takes chunks in any order,
// and becomes a holding when it is sealed. It implements transfer.Receiver.
type Intake struct {
	set      *Set
	id       uint64
	ctx      context.Context
	abort    context.CancelFunc
	backing  backing
	file     *tier.File // nil in memory
	unsynced error      // why it is in memory
	promised bool       // the backing has the room for all of it
	guest    bool       // it came unasked, so it gives way to a copy that is here, and to a disk that stalls

	mu     sync.Mutex
	shards map[uint32]int64
	hashes map[bundle.Ref]*bundle.Hash // nil while the chunk is coming
	sealed bool
	closed bool           // no new work starts
	listed bool           // the backing is a holding's
	busy   sync.WaitGroup // work that uses the backing
}

// ErrGivenUp is the error of work on a copy that nobody wants any more.
var ErrGivenUp = errors.New("the copy was given up")

// Receive implements transfer.Holder. A node whose disk is in trouble does without it.
func (set *Set) Receive(ctx context.Context, offer transfer.Offer) (_ transfer.Receiver, err error) {
	var in *Intake
	if set.Disk != nil && offer.Hedge && set.lacksSlack() {
		return nil, transfer.ErrNoSlack
	} else if set.Disk != nil {
		in = set.newIntake(offer.Bundle, set.Disk.Trouble())
	} else if in, err = set.receiveInMemory(ctx, offer); err != nil {
		return nil, err
	}
	in.guest = true
	return in, nil
}

// NewIntake starts a copy that will replace any that the node holds.
func (set *Set) NewIntake(id uint64) *Intake {
	if set.Disk == nil {
		return set.newIntake(id, errDiskless)
	}
	in := set.newIntake(id, nil)
	in.file.Urgent = true
	return in
}

func (set *Set) newIntake(id uint64, unsynced error) *Intake {
	if unsynced == nil {
		return set.intakeTo(set.Disk.Create(id), id, nil)
	}
	return set.intakeTo(set.Pool.Keep(set.Disk != nil), id, unsynced)
}

func (set *Set) intakeTo(b backing, id uint64, unsynced error) *Intake {
	in := &Intake{set: set, id: id, backing: b, unsynced: unsynced, shards: map[uint32]int64{}, hashes: map[bundle.Ref]*bundle.Hash{}}
	in.file, _ = b.(*tier.File)
	in.ctx, in.abort = context.WithCancel(set.Life)
	set.background.Go(func() {
		<-in.ctx.Done()
		in.mu.Lock()
		in.closed = true
		in.mu.Unlock()
		if in.busy.Wait(); !in.listed {
			in.backing.Abort()
		}
	})
	return in
}

// reserve makes room for a shard, of which so many bytes will be stored at most. The caller holds in.mu.
func (in *Intake) reserve(rank uint32, shardBytes, stored int64) error {
	if in.closed || in.sealed {
		return ErrGivenUp
	}
	if known, ok := in.shards[rank]; ok && known != shardBytes {
		return fmt.Errorf("rank %d has changed its size", rank)
	} else if ok || in.promised {
		in.shards[rank] = shardBytes
		return nil
	}
	err := in.backing.Reserve(rank, stored)
	switch {
	case err == nil:
		in.shards[rank] = shardBytes
		return nil
	case in.file != nil:
		return in.set.diskFull(stored)
	}
	return in.set.memoryFull(err, stored)
}

// take has store put a chunk in the backing.
func (in *Intake) take(c transfer.Chunk, store func() error) error {
	in.mu.Lock()
	err := in.reserve(c.Ref.Rank, c.ShardBytes, c.ShardBytes)
	if in.guest {
		in.set.noteRefusal(&in.set.refusals, err)
	}
	if _, again := in.hashes[c.Ref]; again {
		err = fmt.Errorf("%v was sent twice", c.Ref)
	}
	if err != nil {
		in.mu.Unlock()
		return err
	}
	in.hashes[c.Ref] = nil
	in.busy.Add(1)
	defer in.busy.Done()
	in.mu.Unlock()

	if err = store(); in.file == nil {
		err = in.set.memoryFull(err, c.ShardBytes)
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.hashes[c.Ref] = &c.Hash; err != nil {
		delete(in.hashes, c.Ref)
	}
	return err
}

// Put implements transfer.Receiver.
func (in *Intake) Put(ctx context.Context, c transfer.Chunk, read func([]byte) error) error {
	return in.put(ctx, c, func(dst []byte) (bundle.Sealed, error) {
		if err := read(dst); err != nil {
			return bundle.Sealed{}, err
		}
		chunk, ok := bundle.Packed{Form: c.Form, Data: dst}.Seal(c.Hash)
		if !ok {
			return chunk, fmt.Errorf("%w: %v arrived with the wrong hash", bundle.ErrCorrupt, c.Ref)
		}
		return chunk, nil
	})
}

// Copy is Put for a chunk of x that is at hand.
func (in *Intake) Copy(ctx context.Context, x *bundle.Index, ref bundle.Ref, chunk bundle.Sealed) error {
	return in.set.WithPacked(chunk, func(chunk bundle.Sealed) error {
		return in.put(ctx, ChunkOf(x, ref, chunk), func(dst []byte) (bundle.Sealed, error) { return chunk.CopyTo(dst), nil })
	})
}

func (in *Intake) put(ctx context.Context, c transfer.Chunk, fill tier.Fill) error {
	in.set.Sched.AwaitPauses(ctx)
	return in.take(c, func() error { return in.backing.Put(ctx, c.Ref, int(c.Length), fill) })
}

// ChunkOf describes a chunk of x.
func ChunkOf(x *bundle.Index, ref bundle.Ref, chunk bundle.Sealed) transfer.Chunk {
	return transfer.Chunk{Ref: ref, ShardBytes: x.Shard(ref.Rank).Bytes, Hash: chunk.Hash(), Form: chunk.Form()}
}

// Failure implements transfer.Receiver. A guest gives up on a disk that has stalled, so that its next try is held in memory.
func (in *Intake) Failure() error {
	if in.file == nil {
		return in.givenUp()
	} else if err := in.file.Err(); err != nil || !in.guest {
		return err
	}
	return in.set.Disk.Stalled()
}

func (in *Intake) givenUp() error {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.closed && !in.sealed {
		return ErrGivenUp
	}
	return nil
}

// Unsynced implements transfer.Receiver.
func (in *Intake) Unsynced() error { return in.unsynced }

// close ends the intake of chunks, if those that have arrived are those of x. The caller must then end a piece of in.busy.
func (in *Intake) close(x *bundle.Index) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.closed || in.sealed {
		return ErrGivenUp
	}
	for _, s := range x.Shards {
		if s.Bytes != in.shards[s.Rank] || x.ID != in.id {
			return fmt.Errorf("the shard of rank %d is not the one in the index", s.Rank)
		}
		for i, want := range s.Hashes {
			if got := in.hashes[bundle.Ref{Rank: s.Rank, Chunk: uint32(i)}]; got == nil || *got != want {
				return fmt.Errorf("chunk %d of rank %d is not the one in the index", i, s.Rank)
			}
		}
	}
	in.sealed = true
	in.busy.Add(1)
	return nil
}

// Seal implements transfer.Receiver. Once it has begun, the copy is finished even if ctx ends.
func (in *Intake) Seal(ctx context.Context, x *bundle.Index) error {
	return in.seal(ctx, x, func(old *Holding) bool { return !in.guest || old == nil || old.File == nil && in.file != nil })
}

// seal lists the copy if it is still wanted, in place of the old one.
func (in *Intake) seal(ctx context.Context, x *bundle.Index, wanted func(old *Holding) bool) error {
	if err := in.close(x); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() {
		defer in.abort()
		defer in.busy.Done()
		ended <- in.commit(x, wanted)
	}()
	for {
		select {
		case err := <-ended:
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-tick.After(time.Second):
			if err := in.Failure(); err != nil {
				in.abort()
				return err
			}
		}
	}
}

func (in *Intake) commit(x *bundle.Index, wanted func(old *Holding) bool) (err error) {
	set, h := in.set, &Holding{Index: x, root: x.Root()}
	if in.file == nil {
		h.Kept = in.backing.(*tier.Kept)
		h.packed = h.Kept.Finish()
	} else if h.File, err = in.file.Commit(in.ctx, x); err != nil {
		return err
	}
	set.Lock()
	defer set.Unlock()
	if in.listed = true; wanted(set.all[in.id]) {
		set.hold(h)
		set.dropStored()
	} else {
		set.discard(h)
	}
	return nil
}

// Close implements transfer.Receiver.
func (in *Intake) Close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.sealed {
		in.closed = true
		in.abort()
	}
}
