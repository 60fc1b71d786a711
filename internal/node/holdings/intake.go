package holdings

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

const (
	// diskWrites is the number of chunks of one file that are written at once.
	diskWrites = 4
	// recordShare divides the time that a bundle took, to give the longest that the disk rests after it.
	recordShare = 3
)

type Purpose int

const (
	Own     Purpose = iota // this node's ranks fill the buffers
	Guest                  // another node's bundle, in memory too if there is room
	Repair                 // the same, for a checkpoint that is saved
	Mending                // a new file for a bundle that is held already
)

// Intake is a copy in the making: it takes chunks in any order, writes them to
// the disk as they come, and becomes a holding when it is sealed.
type Intake struct {
	set     *Set
	id      uint64
	purpose Purpose
	ctx     context.Context
	abort   context.CancelFunc
	file    *tier.File // nil on a diskless node
	mend    sync.Once
	writes  sched.Lane
	written atomic.Int64
	// Once a shard is streamed, no write of this file gives way: it would be waiting for itself.
	yielding context.Context
	hurry    context.CancelFunc

	sealed  chan struct{} // closed when index and root are set
	index   *bundle.Index
	root    []byte
	settled chan struct{} // closed when the copy is synced, or syncErr says why not
	syncErr error

	mu      sync.Mutex
	parts   map[uint32]*part
	closed  bool           // no new work starts
	busy    sync.WaitGroup // work that uses the buffers or the file
	diskErr error

	putEnded sched.Signal
}

// part is one shard of an intake.
type part struct {
	bytes  int64
	buffer *tier.Buffer // nil if the shard only streams to the disk
	begun  map[uint32]bool
	hashes map[uint32]bundle.Hash // of the chunks that have arrived
}

var (
	errDiskless = errors.New("the node is diskless")
	ErrGivenUp  = errors.New("the copy was given up")
)

func (set *Set) NewIntake(id uint64, p Purpose) *Intake {
	in := &Intake{
		set: set, id: id, purpose: p, writes: sched.Lane{Limit: func() int { return diskWrites }}, parts: map[uint32]*part{},
		sealed: make(chan struct{}), settled: make(chan struct{}),
	}
	in.ctx, in.abort = context.WithCancel(set.Life)
	in.yielding, in.hurry = context.WithCancel(in.ctx)
	if set.Disk != nil {
		in.file = set.Disk.Create(id)
	}
	set.background.Go(in.run)
	return in
}

// Enter starts a piece of work, which ends with Leave.
func (in *Intake) Enter() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.closed {
		in.busy.Add(1)
	}
	return !in.closed
}

// admit reserves room for a shard, unless it has some already. The caller holds in.mu.
func (in *Intake) admit(rank uint32, bytes int64) (*part, error) {
	return in.admitInto(nil, rank, bytes)
}

// admitInto is admit for a shard that may have its buffer already.
func (in *Intake) admitInto(buffer *tier.Buffer, rank uint32, bytes int64) (*part, error) {
	if in.closed {
		return nil, ErrGivenUp
	}
	if p := in.parts[rank]; p != nil {
		return p, nil
	}
	p := &part{bytes: bytes, begun: map[uint32]bool{}, hashes: map[uint32]bundle.Hash{}}
	pool := in.set.Pool
	var err error
	// A look ahead, so that no shard is evicted from memory in vain.
	toDisk := in.file != nil && in.diskErr == nil
	if toDisk && !in.file.Fits(bytes) {
		if in.purpose != Own || in.set.Caps.Disk != 0 {
			return nil, in.set.diskFull(bytes)
		}
		// One disk that others have filled must not stop the whole job. A second partner makes up for it.
		toDisk, in.diskErr = false, in.set.diskFull(bytes)
	}
	switch {
	case buffer != nil:
		p.buffer = buffer.Pin()
	case in.purpose == Own || in.file == nil:
		if p.buffer, err = pool.Take(rank, bytes); err != nil {
			return nil, ExplainFull(err, "memory", bytes, pool.Usage)
		}
	case in.purpose != Mending:
		p.buffer, _ = pool.TakeOptional(rank, bytes)
	}
	if toDisk {
		if err := in.file.Reserve(rank, bytes); err != nil {
			p.release()
			return nil, in.set.diskFull(bytes)
		}
	}
	if p.buffer == nil {
		in.hurry()
	}
	in.parts[rank] = p
	return p, nil
}

func (p *part) release() {
	if p.buffer != nil {
		p.buffer.Release()
	}
}

// accept records a verified chunk and queues its write, after which it calls done.
// The caller has entered.
func (in *Intake) accept(c transfer.Chunk, data []byte, done func()) {
	in.mu.Lock()
	p := in.parts[c.Ref.Rank]
	p.hashes[c.Ref.Chunk] = c.Hash
	in.mu.Unlock()
	if in.file == nil {
		done()
		return
	}
	in.busy.Add(1)
	u := in.urgency(p.buffer != nil)
	end := in.set.Sched.Turns.Begin(u)
	in.writes.Add(func() {
		defer in.busy.Done()
		defer end()
		defer done()
		in.set.Sched.Turns.Wait(in.yielding, u)
		if in.writable() == nil {
			_ = in.noteDisk(in.file.Write(c.Ref, data))
			in.set.DiskWritten.Add(int64(len(data)))
			in.written.Add(int64(len(data)))
		}
	})
}

func (in *Intake) urgency(inMemory bool) sched.Urgency {
	switch {
	case in.purpose == Own:
		return sched.OwnCopy
	case inMemory:
		return sched.SecondCopy
	case in.purpose == Guest:
		return sched.Streamed
	}
	// A repair holds chunks of the reserve, which a streamed replica needs too.
	return sched.Unranked
}

// writable waits for the disk to be mounted, and fails if there is no use in writing.
func (in *Intake) writable() error {
	select {
	case <-in.set.online:
	case <-in.ctx.Done():
	}
	if in.ctx.Err() != nil {
		return ErrGivenUp
	}
	in.mend.Do(func() { _ = in.noteDisk(in.set.Disk.Mend()) })
	return in.noteDisk(nil)
}

// noteDisk returns the first error that it was given.
func (in *Intake) noteDisk(err error) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.diskErr == nil {
		in.diskErr = err
	}
	return in.diskErr
}

// matches checks that the chunks that arrived are those of x, and reports whether all are in memory.
func (in *Intake) matches(x *bundle.Index) (inMemory bool, err error) {
	if in.closed || in.ctx.Err() != nil {
		return false, ErrGivenUp
	}
	inMemory = in.purpose != Mending
	for _, s := range x.Shards {
		p := in.parts[s.Rank]
		if s.Bytes == 0 && p == nil {
			continue
		}
		if p == nil || p.bytes != s.Bytes || x.ID != in.id {
			return false, fmt.Errorf("the shard of rank %d is not the one in the index", s.Rank)
		}
		for i, want := range s.Hashes {
			if got, ok := p.hashes[uint32(i)]; !ok || got != want {
				return false, fmt.Errorf("chunk %d of rank %d is not the one in the index", i, s.Rank)
			}
		}
		inMemory = inMemory && p.buffer != nil
	}
	return inMemory, nil
}

// seal ends the intake of chunks, and reports whether the node lists the bundle
// already. The caller holds the board's lock.
func (in *Intake) seal(x *bundle.Index) (listed bool, err error) {
	set := in.set
	in.mu.Lock()
	defer in.mu.Unlock()
	inMemory, err := in.matches(x)
	if err != nil {
		return false, err
	}
	in.closed = true
	if in.purpose != Mending && set.all[in.id] != nil {
		in.abort()
		return true, nil
	}
	in.index, in.root = x, x.Root()
	close(in.sealed)
	if inMemory {
		in.label()
		set.all[in.id] = &Holding{Index: x, root: in.root, Intake: in}
		set.Notify()
	}
	return inMemory, nil
}

func (in *Intake) label() {
	for rank, p := range in.parts {
		if p.buffer != nil {
			p.buffer.Label(KeyOf(in.index, rank), true)
		}
	}
}

// run owns the file and the pins from start to end.
func (in *Intake) run() {
	defer in.abort()
	began := time.Now()
	select {
	case <-in.sealed:
	case <-in.ctx.Done():
	}
	in.mu.Lock()
	in.closed = true
	u := in.urgency(!slices.ContainsFunc(slices.Collect(maps.Values(in.parts)), func(p *part) bool { return p.buffer == nil }))
	in.mu.Unlock()
	end := in.set.Sched.Turns.Begin(u)
	in.busy.Wait()
	in.syncErr = in.commit()
	if u < sched.SecondCopy && in.syncErr == nil {
		go in.set.rest(time.Since(began)/recordShare, end)
	} else {
		end()
	}
	close(in.settled)
	if in.purpose != Own {
		in.set.Sched.Scratch.Rest()
	}
	in.set.Wake.Fire()
	if h := in.set.Get(in.id); h != nil && h.Intake == in {
		<-in.ctx.Done()
	}
	for _, p := range in.parts {
		p.release()
	}
}

// rest calls end when no attempt here is open, or after limit. The commit record has to be
// synced too, and the writes that waited would be in its way. But the attempt may need one of them.
func (set *Set) rest(limit time.Duration, end func()) {
	defer end()
	set.Lock()
	defer set.Unlock()
	_ = set.AwaitFor(set.Life, limit, func() bool { return len(set.Saving()) == 0 })
}

func (in *Intake) commit() error {
	if in.file == nil {
		return errDiskless
	}
	set := in.set
	var stored *tier.Stored
	err := in.writable()
	if err == nil {
		stored, err = in.file.Commit(in.index)
	}
	if err != nil {
		if !errors.Is(err, ErrGivenUp) {
			set.Log.Error("cannot write a bundle to the disk", "bundle", Name(in.id), "error", err)
		}
		in.file.Abort()
		return in.noteDisk(err)
	}
	set.Lock()
	defer set.Unlock()
	if in.ctx.Err() != nil && set.Life.Err() == nil {
		set.background.Go(func() { set.remove(stored) })
		return ErrGivenUp
	}
	if set.all[in.id] == nil {
		in.label()
	}
	set.holdFile(stored, in.root)
	return nil
}
