package holdings

import (
	"context"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/codec"
	"halyard.example/kedge/internal/node/tier"
)

// smallBundle is the size up to which copies in memory fit in the margin that an agent is allowed.
const smallBundle = 32 << 20

// Own is a bundle in the buffers that this node's ranks have filled. It is a holding from its seal. It then moves
// to the disk, or else to memory of its own, and so frees the buffers for the next snapshot.
type Own struct {
	set     *Set
	id      uint64
	ctx     context.Context
	abort   context.CancelFunc
	attempt Attempt
	wanted  uint64  // Set.wanted at its start
	toDisk  *Intake // nil on a diskless node
	ended   chan struct{}

	// The board's lock guards what follows.
	buffers  map[uint32]*tier.Buffer
	chunks   map[uint32][]bundle.Sealed // where they lie; fixed from the seal on
	index    *bundle.Index
	packed   int64
	lodger   *lodger
	loan     tier.Loan
	hurried  bool  // the ranks have called again
	diskErr  error // why the disk is not to be counted on for it
	moved    *Holding
	furthest int64 // of Written and Sent together
	takers   bool  // see steer.Plan
	crawls   bool  // the disk is too slow to wait for, though no one write stalls
	writing  bool
	failed   time.Time // when the last write ended

	// Whoever sends the bundle to peers keeps these up to date.
	Sent     int64 // to all of them together
	Followed bool  // by a bundle that is not skipped
}

// Attempt is the checkpoint call that a bundle is for. Its methods are called with the board's lock held.
type Attempt interface {
	Saved() bool
	Skipped() bool
}

func (o *Own) settled() bool { return o.attempt.Saved() || o.attempt.Skipped() }

// NewOwn starts a bundle. Its methods are called with the board's lock held, but for Wait.
func (set *Set) NewOwn(id uint64, attempt Attempt) *Own {
	for _, h := range set.all {
		if h.Own != nil {
			h.Own.hurried = true
		}
	}
	set.wantBuffers()
	o := &Own{set: set, id: id, attempt: attempt, wanted: set.wanted, buffers: map[uint32]*tier.Buffer{}, ended: make(chan struct{})}
	o.ctx, o.abort = context.WithCancel(set.Life)
	if o.diskErr = errDiskless; set.Disk != nil {
		o.toDisk, o.diskErr = set.newIntake(id, nil), nil
		// This copy can be read from its seal, and other nodes' are no copies at all until they are synced.
		o.toDisk.file.Yields.Store(true)
		context.AfterFunc(o.ctx, o.toDisk.abort)
	}
	set.background.Go(o.run)
	return o
}

// ID is the bundle's.
func (o *Own) ID() uint64 { return o.id }

// GivenUp reports whether the bundle is of no more use. It needs no lock.
func (o *Own) GivenUp() bool { return o.ctx.Err() != nil }

// Admit reserves the memory and the disk for a shard, and returns its buffer, which o pins. If buffer is not nil, the shard is there already.
func (o *Own) Admit(buffer *tier.Buffer, rank uint32, bytes int64) (_ *tier.Buffer, err error) {
	set := o.set
	if o.GivenUp() {
		return nil, ErrGivenUp
	}
	if o.diskErr == nil {
		o.toDisk.mu.Lock()
		err = o.toDisk.reserve(rank, bytes, bytes)
		o.toDisk.mu.Unlock()
		if err != nil && set.Caps.Disk != 0 && set.Disk.Trouble() == nil && !set.Orders.PastDisk {
			set.noteRefusal(&set.ownRefusals, err)
			return nil, err
		} else if err != nil { // one disk that others have filled, or that frees nothing, must not stop the whole job
			o.diskErr = err
			o.toDisk.abort()
		}
	}
	if buffer != nil {
		buffer = buffer.Retain()
	} else if buffer, err = set.Pool.Take(rank, bytes); err != nil {
		if set.Disk == nil { // with a disk, copies give up their buffers by themselves
			set.noteRefusal(&set.ownRefusals, err)
		}
		return nil, ExplainFull(err, "memory", bytes, set.Pool.Usage)
	}
	o.buffers[rank] = buffer
	return buffer, nil
}

// Seal lists the bundle, whose chunks lie in their buffers, and returns its root.
func (o *Own) Seal(x *bundle.Index, chunks map[uint32][]bundle.Sealed) (root []byte, err error) {
	if o.GivenUp() {
		return nil, ErrGivenUp
	}
	o.index, o.chunks = x, chunks
	for rank, buffer := range o.buffers {
		buffer.Label(KeyOf(x, rank), formsOf(chunks[rank]))
		o.packed += packedBytes(chunks[rank])
	}
	if o.set.Disk == nil {
		o.lend()
	}
	h := &Holding{Index: x, root: x.Root(), Own: o, packed: o.packed}
	o.set.hold(h)
	return h.root, nil
}

func packedBytes(chunks []bundle.Sealed) (n int64) {
	for _, c := range chunks {
		n += int64(len(c.Bytes()))
	}
	return n
}

// formsOf returns nil if all are raw.
func formsOf(chunks []bundle.Sealed) (forms []bundle.Form) {
	if slices.ContainsFunc(chunks, func(c bundle.Sealed) bool { return c.Form().Codec != codec.Raw }) {
		for _, c := range chunks {
			forms = append(forms, c.Form())
		}
	}
	return forms
}

// Close gives up a bundle that is not sealed. A sealed one is a holding, which only the leader drops.
func (o *Own) Close() {
	if o.index == nil {
		o.abort()
	}
}

// Written returns the bytes that the disk has taken.
func (o *Own) Written() int64 {
	if o.toDisk == nil {
		return 0
	}
	return o.toDisk.file.Written()
}

// State reports whether the bundle has moved to the disk, or to memory, and why the disk has failed it, if it has.
func (o *Own) State() (synced, kept bool, diskErr error) {
	return o.moved != nil && o.moved.File != nil, o.moved != nil && o.moved.Kept != nil, o.diskErr
}

// SetTakers says whether peers could take the bundle over; see steer.Plan.
func (o *Own) SetTakers(takers bool) { o.takers = takers }

// Sick reports whether the disk is no way out of the buffers.
func (o *Own) Sick() bool { return o.diskErr != nil || o.crawls || o.set.Disk.Trouble() != nil }

// Lent reports whether the bundle is sealed, and this node's copy counts only on its disk.
func (o *Own) Lent() bool { return o.index != nil && o.set.Disk != nil }

// Wait returns once the bundle has moved or gone, or ctx ends.
func (o *Own) Wait(ctx context.Context) {
	select {
	case <-o.ended:
	case <-ctx.Done():
	}
}
