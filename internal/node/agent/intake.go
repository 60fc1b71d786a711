package agent

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

const (
	// diskWrites is the number of chunks of one file that are written at once.
	diskWrites = 4
	// recordShare divides the time that a bundle took, to give the longest that the disk rests after it.
	recordShare = 3
)

type purpose int

const (
	own     purpose = iota // this node's ranks fill the buffers
	guest                  // another node's bundle, in memory too if there is room
	repair                 // the same, for a checkpoint that is saved
	mending                // a new file for a bundle that is held already
)

// intake is a copy in the making: it takes chunks in any order, writes them to
// the disk as they come, and becomes a holding when it is sealed.
type intake struct {
	a       *Agent
	id      uint64
	purpose purpose
	ctx     context.Context
	abort   context.CancelFunc
	file    *tier.File // nil on a diskless node
	mend    sync.Once
	writes  lane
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

	putEnded signal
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
	errGivenUp  = errors.New("the copy was given up")
)

func (a *Agent) newIntake(id uint64, p purpose) *intake {
	in := &intake{
		a: a, id: id, purpose: p, writes: lane{limit: diskWrites}, parts: map[uint32]*part{},
		sealed: make(chan struct{}), settled: make(chan struct{}),
	}
	in.ctx, in.abort = context.WithCancel(a.ctx)
	in.yielding, in.hurry = context.WithCancel(in.ctx)
	if a.disk != nil {
		in.file = a.disk.Create(id)
	}
	a.background.Go(in.run)
	return in
}

// enter starts a piece of work, which ends with busy.Done.
func (in *intake) enter() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.closed {
		in.busy.Add(1)
	}
	return !in.closed
}

// noRoom is tier.ErrFull with the tier and the figures.
type noRoom struct {
	tier              string // also the name of its flag
	need, used, limit int64
}

func (e *noRoom) Unwrap() error { return tier.ErrFull }
func (e *noRoom) Error() string {
	return fmt.Sprintf("no room in %s for %s more, with %s of %s in use", e.tier, units.Size(e.need), units.Size(e.used), units.Size(e.limit))
}

func explainFull(err error, name string, need int64, usage func() (used, limit int64)) error {
	if _, system := errors.AsType[*tier.Shortage](err); system || !errors.Is(err, tier.ErrFull) {
		return err
	}
	used, limit := usage()
	return &noRoom{name, need, used, limit}
}

// admit reserves room for a shard, unless it has some already. The caller holds in.mu.
func (in *intake) admit(rank uint32, bytes int64) (*part, error) {
	return in.admitInto(nil, rank, bytes)
}

// admitInto is admit for a shard that may have its buffer already.
func (in *intake) admitInto(buffer *tier.Buffer, rank uint32, bytes int64) (*part, error) {
	if in.closed {
		return nil, errGivenUp
	}
	if p := in.parts[rank]; p != nil {
		return p, nil
	}
	p := &part{bytes: bytes, begun: map[uint32]bool{}, hashes: map[uint32]bundle.Hash{}}
	pool := in.a.pool
	var err error
	// A look ahead, so that no shard is evicted from memory in vain.
	toDisk := in.file != nil && in.diskErr == nil
	if toDisk && !in.file.Fits(bytes) {
		if in.purpose != own || in.a.config.Disk != 0 {
			return nil, in.a.diskFull(bytes)
		}
		// One disk that others have filled must not stop the whole job. A second partner makes up for it.
		toDisk, in.diskErr = false, in.a.diskFull(bytes)
	}
	switch {
	case buffer != nil:
		p.buffer = buffer.Pin()
	case in.purpose == own || in.file == nil:
		if p.buffer, err = pool.Take(rank, bytes); err != nil {
			return nil, explainFull(err, "memory", bytes, pool.Usage)
		}
	case in.purpose != mending:
		p.buffer, _ = pool.TakeSpare(rank, bytes)
	}
	if toDisk {
		if err := in.file.Reserve(rank, bytes); err != nil {
			p.release()
			return nil, in.a.diskFull(bytes)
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
func (in *intake) accept(c transfer.Chunk, data []byte, done func()) {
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
	end := in.a.diskTurns.begin(u)
	in.writes.add(func() {
		defer in.busy.Done()
		defer end()
		defer done()
		in.a.diskTurns.wait(in.yielding, u)
		if in.writable() == nil {
			_ = in.noteDisk(in.file.Write(c.Ref, data))
			in.a.diskWritten.Add(int64(len(data)))
			in.written.Add(int64(len(data)))
		}
	})
}

func (in *intake) urgency(inMemory bool) urgency {
	switch {
	case in.purpose == own:
		return ownCopy
	case inMemory:
		return spareCopy
	case in.purpose == guest:
		return streamed
	}
	// A repair holds chunks of the reserve, which a streamed replica needs too.
	return unranked
}

// writable waits for the disk to be mounted, and fails if there is no use in writing.
func (in *intake) writable() error {
	select {
	case <-in.a.online:
	case <-in.ctx.Done():
	}
	if in.ctx.Err() != nil {
		return errGivenUp
	}
	in.mend.Do(func() { _ = in.noteDisk(in.a.disk.Mend()) })
	return in.noteDisk(nil)
}

// noteDisk returns the first error that it was given.
func (in *intake) noteDisk(err error) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.diskErr == nil {
		in.diskErr = err
	}
	return in.diskErr
}

// matches checks that the chunks that arrived are those of x, and reports whether all are in memory.
func (in *intake) matches(x *bundle.Index) (inMemory bool, err error) {
	if in.closed || in.ctx.Err() != nil {
		return false, errGivenUp
	}
	inMemory = in.purpose != mending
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
// already. The caller holds a.mu.
func (in *intake) seal(x *bundle.Index) (listed bool, err error) {
	a := in.a
	in.mu.Lock()
	defer in.mu.Unlock()
	inMemory, err := in.matches(x)
	if err != nil {
		return false, err
	}
	in.closed = true
	if in.purpose != mending && a.holdings[in.id] != nil {
		in.abort()
		return true, nil
	}
	in.index, in.root = x, x.Root()
	close(in.sealed)
	if inMemory {
		in.label()
		a.holdings[in.id] = &holding{index: x, root: in.root, intake: in}
		a.notify()
	}
	return inMemory, nil
}

func (in *intake) label() {
	for rank, p := range in.parts {
		if p.buffer != nil {
			p.buffer.Label(keyOf(in.index, rank), true)
		}
	}
}

// run owns the file and the pins from start to end.
func (in *intake) run() {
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
	end := in.a.diskTurns.begin(u)
	in.busy.Wait()
	in.syncErr = in.commit()
	if u < spareCopy && in.syncErr == nil {
		go in.a.rest(time.Since(began)/recordShare, end)
	} else {
		end()
	}
	close(in.settled)
	in.a.wake.fire()
	if h := in.a.held(in.id); h != nil && h.intake == in {
		<-in.ctx.Done()
	}
	for _, p := range in.parts {
		p.release()
	}
}

// rest calls end when no attempt here is open, or after limit. The commit record has to be
// synced too, and the writes that waited would be in its way. But the attempt may need one of them.
func (a *Agent) rest(limit time.Duration, end func()) {
	defer end()
	a.mu.Lock()
	defer a.mu.Unlock()
	_ = a.awaitFor(a.ctx, limit, func() bool { return !a.saving() })
}

func (in *intake) commit() error {
	if in.file == nil {
		return errDiskless
	}
	a := in.a
	var stored *tier.Stored
	err := in.writable()
	if err == nil {
		stored, err = in.file.Commit(in.index)
	}
	if err != nil {
		if !errors.Is(err, errGivenUp) {
			a.log.Error("cannot write a bundle to the disk", "bundle", bundleName(in.id), "error", err)
		}
		in.file.Abort()
		return in.noteDisk(err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if in.ctx.Err() != nil && a.ctx.Err() == nil {
		a.background.Go(func() { a.remove(stored) })
		return errGivenUp
	}
	if a.holdings[in.id] == nil {
		in.label()
	}
	a.holdFile(stored, in.root)
	return nil
}
