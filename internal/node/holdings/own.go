package holdings

import (
	"context"
	"slices"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
)

const (
	// stallCheck is how often a copy that is being written looks whether it should do without the disk.
	stallCheck = time.Second / 4
	// diskRest is the time between tries of a disk that has failed, for a copy that has nowhere else to go.
	diskRest = time.Second
	// smallBundle is the size up to which copies in memory fit in the margin that an agent is allowed.
	smallBundle = 32 << 20
)

// Own is a bundle in the buffers that this node's ranks have filled. It is a holding from its seal. It then moves
// to the disk, or else to memory of its own, and so frees the buffers for the next snapshot.
type Own struct {
	set     *Set
	id      uint64
	ctx     context.Context
	abort   context.CancelFunc
	settled func() bool // the attempt is saved or skipped; the board's lock is held
	toDisk  *Intake     // nil on a diskless node
	ended   chan struct{}

	// The board's lock guards what follows.
	buffers  map[uint32]*tier.Buffer
	forms    map[uint32][]bundle.Form
	index    *bundle.Index
	hurried  bool  // the ranks have called again
	diskErr  error // why the disk is not to be counted on for it
	moved    *Holding
	furthest int64 // of Written and Sent together
	takers   bool  // see steer.Plan
	counted  bool

	// Sent is to all peers together. Whoever sends the bundle keeps it up to date.
	Sent int64
}

// NewOwn starts a bundle. Its methods are called with the board's lock held, but for Wait.
func (set *Set) NewOwn(id uint64, settled func() bool) *Own {
	for _, h := range set.all {
		if h.Own != nil {
			h.Own.hurried = true
			set.Wake.Fire()
		}
	}
	o := &Own{set: set, id: id, settled: settled, buffers: map[uint32]*tier.Buffer{}, ended: make(chan struct{})}
	o.ctx, o.abort = context.WithCancel(set.Life)
	if o.diskErr = errDiskless; set.Disk != nil {
		o.toDisk, o.diskErr = set.newIntake(id, nil), nil
		// One synced copy saves a checkpoint, and other nodes' are no copies at all until they are synced.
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
		if err != nil && set.Caps.Disk != 0 && set.Disk.Trouble() == nil {
			return nil, err
		} else if err != nil { // one disk that others have filled, or that frees nothing, must not stop the whole job
			o.diskErr = err
			o.toDisk.abort()
		}
	}
	if buffer != nil {
		buffer = buffer.Pin()
	} else if buffer, err = set.Pool.Take(rank, bytes); err != nil {
		return nil, ExplainFull(err, "memory", bytes, set.Pool.Usage)
	}
	o.buffers[rank] = buffer
	return buffer, nil
}

// Seal lists the bundle, whose chunks lie in their buffers in these forms, and returns its root.
func (o *Own) Seal(x *bundle.Index, forms map[uint32][]bundle.Form) (root []byte, err error) {
	if o.GivenUp() {
		return nil, ErrGivenUp
	}
	o.index, o.forms = x, forms
	for rank, buffer := range o.buffers {
		buffer.Label(KeyOf(x, rank), forms[rank])
	}
	h := &Holding{Index: x, root: x.Root(), Own: o}
	o.set.hold(h)
	return h.root, nil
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
func (o *Own) SetTakers(takers bool) {
	if o.takers = takers; o.index != nil && !o.counted && o.counts() {
		o.set.Notify()
	}
}

// counts reports whether the leader may count the copy. A checkpoint that is not saved gives way to ranks that need the memory, and a saved
// one cannot. So a large bundle counts only once it has left the buffers, unless the disk is no way out, or there is time to hand it over.
func (o *Own) counts() bool {
	set, bytes := o.set, o.index.Bytes()
	o.counted = o.counted || o.settled() || bytes <= smallBundle || o.diskErr != nil || set.Disk.Trouble() != nil || o.takers && set.Pool.Left() >= bytes
	return o.counted
}

// Wait returns once the bundle has moved or gone, or ctx ends.
func (o *Own) Wait(ctx context.Context) {
	select {
	case <-o.ended:
	case <-ctx.Done():
	}
}

func (o *Own) run() {
	set := o.set
	defer close(o.ended)
	defer o.abort()
	set.Lock()
	defer set.Unlock()
	defer func() {
		for _, buffer := range o.buffers {
			buffer.Release()
		}
	}()
	if set.Await(o.ctx, func() bool { return o.index != nil }) != nil {
		return
	}
	if o.diskErr == nil {
		if err := o.write(o.settled); err != nil && o.moved == nil && !o.GivenUp() {
			o.diskErr = err
			set.Log.Error("cannot write a bundle to the disk", "bundle", Name(o.id), "error", o.diskErr)
			set.Notify()
		}
	}
	tried := time.Now()
	// The save may push out an older checkpoint, whose memory this one then gets.
	for o.moved == nil && set.Await(o.ctx, func() bool { return o.settled() || o.hurried }) == nil && !o.GivenUp() {
		stays := !o.betterAway()
		set.Unlock()
		if !stays || o.keep() != nil {
			select {
			case <-tick.After(stallCheck):
			case <-o.ctx.Done():
			}
		}
		if set.Lock(); o.moved != nil || set.Disk == nil {
			continue
		}
		// A node with neither disk nor memory for it must not keep its ranks from their buffers, once the store has the bundle.
		if stays && slices.Contains(set.Orders.Dispensable, o.id) {
			set.Drop(o.id)
		} else if time.Since(tried) > diskRest && !o.GivenUp() {
			// No later checkpoint would try the disk, since none is admitted without these buffers.
			o.toDisk = set.newIntake(o.id, nil)
			_ = o.write(func() bool { return true })
			tried = time.Now()
		}
	}
	if o.moved != nil && o.moved.File != nil {
		o.diskErr = nil
	}
}

// betterAway reports whether the bundle should wait to be handed over, though it may fit in memory. Copies there would come to many
// times the state, and cannot be given back to the job. That is not for memory which the user has set aside, or for small bundles.
func (o *Own) betterAway() bool {
	caps := o.set.Caps
	return o.takers && o.set.Disk != nil && caps.AutoMemory && caps.Disk == 0 && o.index.Bytes() > smallBundle
}

// keep moves the bundle to memory of its own.
func (o *Own) keep() error {
	in := o.set.newIntake(o.id, o.diskErr)
	err := o.moveTo(in)
	if err != nil {
		in.abort()
	}
	return err
}

// write moves the bundle to the disk. It gives that up if the disk has stalled, but only if mayStop, which is called with the lock held.
func (o *Own) write(mayStop func() bool) error {
	set, in := o.set, o.toDisk
	set.Unlock()
	defer set.Lock()
	defer in.abort()
	ended := make(chan error, 1)
	start := sync.OnceFunc(func() { go func() { ended <- o.moveTo(in) }() })
	for {
		stall := set.Disk.Stalled()
		set.Lock()
		needless := mayStop()
		in.file.Yields.Store(!needless && !o.hurried)
		if !o.counted && o.counts() {
			set.Notify()
		}
		set.Unlock()
		if stall == nil {
			start()
		} else if needless {
			return stall
		}
		select {
		case err := <-ended:
			return err
		case <-o.ctx.Done():
			return ErrGivenUp
		case <-tick.After(stallCheck):
		}
	}
}

func (o *Own) moveTo(in *Intake) error {
	set, x := o.set, o.index
	for _, s := range x.Shards {
		var stored int64
		for _, ref := range s.Refs() {
			stored += int64(o.chunk(ref).Length)
		}
		in.mu.Lock()
		err := in.reserve(s.Rank, s.Bytes, stored)
		in.mu.Unlock()
		if err != nil {
			return err
		}
	}
	refs := x.Refs()
	err := set.Sched.Each(len(refs), set.Sched.Width(x.Bytes()), func(i int) error {
		if set.cramped.Load() == 0 { // or else a restore waits for this
			set.Sched.Restoring.GiveWay(in.ctx)
		}
		p := o.chunk(refs[i])
		return in.take(ChunkOf(x, refs[i], p.Form), func() error { return in.backing.Add(in.ctx, refs[i], p) })
	})
	if err != nil {
		return err
	}
	return in.seal(o.ctx, x, func(old *Holding) bool { return old != nil && old.Own == o && in.ctx.Err() == nil })
}

func (o *Own) chunk(ref bundle.Ref) bundle.Packed {
	offset, length := bundle.Extent(o.index.Shard(ref.Rank).Bytes, ref.Chunk)
	p := bundle.Raw(o.buffers[ref.Rank].Bytes()[offset:][:length])
	if forms := o.forms[ref.Rank]; forms != nil {
		p.Form, p.Data = forms[ref.Chunk], p.Data[:forms[ref.Chunk].Length]
	}
	return p
}
