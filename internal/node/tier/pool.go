// Package tier is a node's memory and disk, each under its cap.
package tier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/codec"
	"halyard.example/kedge/internal/node/sched"
)

// ErrFull means that a cap leaves no room now.
var ErrFull = errors.New("no room")

// ErrBacklog is the ErrFull of a lean pool that has memory, but holds enough of a rank's snapshots.
var ErrBacklog = fmt.Errorf("%w while %d or more of the rank's snapshots are still being saved or written to the disk", ErrFull, leanDepth)

// Key names a shard of a bundle.
type Key struct {
	Bundle uint64
	Rank   uint32
}

// Claim is a rank's need of a buffer.
type Claim struct {
	Bytes    int64
	NumaNode int // its NUMA node, or affinity.Anywhere
}

// Pool is a node's memory: the buffers that its ranks' shards pass through, and the copies that it keeps with no disk.
// Buffers are allocated once and reused. One that nobody pins may be taken for something else at any time.
type Pool struct {
	Rooms  *Rooms
	Growth Growth
	Cache  *MemoryCache
	Memos  *Memos

	ledger ledger
	life   context.Context
	freed  func()
	pages  allocator
	sched  *sched.Scheduler

	mu                sync.Mutex
	capacity, lists   int64
	expected          int64      // see ExpectRestore
	job               sizing.Job // without its lists
	slabs             []*slab
	byKey             map[Key]*slab
	memfds, lastTaken uint64
	claims            map[uint32]Claim
	budget            budget

	copies   map[*Kept]bool
	idle     []*segment
	stocking int64 // on its way to being idle
}

// NewPool returns an empty pool. It calls freed, with none of its locks held, when there may be new room.
func NewPool(limit int64, freed func()) *Pool {
	return Limits{Bytes: limit}.NewPool(sched.New(), freed)
}

// Limits are those of a pool.
type Limits struct {
	Bytes int64
	// Lean keeps the buffers to leanBytes. They go beyond that only where a checkpoint would be skipped otherwise.
	Lean bool
	// Life is the agent's, if it is not nil. At its end the pins are given up, though the ranks may still be copying.
	Life context.Context
}

// NewPool returns an empty pool, whose pages are allocated where s says.
func (l Limits) NewPool(s *sched.Scheduler, freed func()) *Pool {
	p := &Pool{
		capacity: l.Bytes, job: s.Need(0), life: cmp.Or(l.Life, context.Background()), freed: freed, pages: allocator{crew: &s.Bursts}, byKey: map[Key]*slab{}, copies: map[*Kept]bool{},
		sched: s, budget: budget{lean: l.Lean, read: ReadMemory, leftover: math.MaxInt64, changed: make(chan struct{}, 1)},
	}
	p.Rooms, p.Growth, p.Cache = &Rooms{ledger: &p.ledger}, Growth{p}, &MemoryCache{pool: p}
	p.Memos = &Memos{pool: p}
	p.budget.note(0, ReadMemory())
	return p
}

var errEnded = errors.New("the agent is stopping")

// ended reports whether a buffer with no pin may yet be in a rank's use, so that none may shrink.
func (p *Pool) ended() bool { return p.life.Err() != nil }

// Buffer is one pin on a slab.
type Buffer struct {
	pool    *Pool
	slab    *slab
	id      uint64
	data    []byte
	touched *touching
}

// ID names the memfd in its upper half, and rises by 1 with each change of size. So a rank can keep its mapping.
func (b *Buffer) ID() uint64 { return b.id }

// Fd returns the memfd.
func (b *Buffer) Fd() int { return b.slab.fd }

// Bytes returns the whole buffer, a multiple of Block.
func (b *Buffer) Bytes() []byte { return b.data }

// Chunk returns the place of one chunk of a shard, with its pages allocated.
// Writing there any earlier would leave the buffer on small pages.
func (b *Buffer) Chunk(shardBytes int64, chunk uint32) []byte {
	offset, length := bundle.Extent(shardBytes, chunk)
	for i := offset / pieceBytes; i*pieceBytes < offset+int64(length); i++ {
		b.touched.touch(int(i))
	}
	return b.data[offset:][:length]
}

// Ready reports whether all of the buffer's pages exist.
func (b *Buffer) Ready() bool { return b.touched.ended() && b.touched.err == nil }

// Allocated waits until the buffer's pages exist, or ctx ends. It fails only
// if the system has no memory for them.
func (b *Buffer) Allocated(ctx context.Context) error {
	select {
	case <-b.touched.done:
		return b.touched.err
	case <-ctx.Done():
		return nil
	}
}

func (p *Pool) view(s *slab) *Buffer { return &Buffer{p, s, s.id, s.data, s.touched} }

func (p *Pool) pin(s *slab) *Buffer {
	s.pins++
	return p.view(s)
}

// Retain returns a second reference to the buffer.
func (b *Buffer) Retain() *Buffer {
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	return b.pool.pin(b.slab)
}

// Release ends the pin.
func (b *Buffer) Release() {
	b.pool.mu.Lock()
	b.slab.pins--
	idle := b.slab.pins == 0
	b.pool.mu.Unlock()
	if idle {
		b.pool.freed()
	}
}

// Label says that the buffer holds a shard, with its chunks in these forms. They are nil if all are raw.
func (b *Buffer) Label(key Key, forms []bundle.Form) {
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	b.pool.label(b.slab, contents{key, true, forms})
}

// Unlabel says that the buffer holds no shard.
func (b *Buffer) Unlabel() {
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	b.pool.unlabel(b.slab)
}

// Complete says that a buffer that was staged now holds all of its shard, raw.
func (b *Buffer) Complete() {
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	b.slab.label(contents{key: b.slab.key, whole: b.slab.key != Key{}})
}

func (p *Pool) label(s *slab, c contents) {
	if other := p.byKey[c.key]; other != nil && other != s {
		p.unlabel(other)
	}
	p.byKey[c.key] = s
	s.label(c)
}

func (p *Pool) unlabel(s *slab) {
	delete(p.byKey, s.key)
	s.label(contents{})
}

// Stage pins the buffer into which to restore a shard: the one that holds it, to be verified and unpacked where it lies,
// or else an empty one. The caller is the only one to write to it, until it calls Complete or gives up.
func (p *Pool) Stage(key Key, bytes int64) (*Buffer, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// Compressed chunks stay as they are while they are being sent or written.
	if s := p.byKey[key]; s != nil && p.withdraw(s) && (s.forms == nil || !s.whole || s.pins == 0) {
		s.label(contents{key, s.whole && s.forms == nil, s.forms})
		s.staged, s.guessed = true, false
		return p.pin(s), nil
	}
	b, err := p.take(key.Rank, bytes, true)
	if err == nil && p.byKey[key] == nil {
		p.label(b.slab, contents{key: key})
	}
	return b, err
}

// Knows reports whether a buffer holds any of key.
func (p *Pool) Knows(key Key) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.byKey[key] != nil
}

// Has reports whether a buffer holds all of key.
func (p *Pool) Has(key Key) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.byKey[key]
	return s != nil && s.whole
}

// ErrAbsent means that a tier here lacks one chunk, and may have others.
var ErrAbsent = errors.New("not in this tier")

// Read returns a chunk from the buffer that holds its shard, without keeping that from its next user. It copies
// the chunk to room, unless it is raw and place is where it lies.
func (p *Pool) Read(x *bundle.Index, ref bundle.Ref, room, place []byte) (bundle.Sealed, error) {
	key := Key{x.ID, ref.Rank}
	p.mu.Lock()
	s := p.byKey[key]
	p.mu.Unlock()
	if s == nil {
		return bundle.Sealed{}, ErrAbsent
	}
	s.moving.RLock()
	defer s.moving.RUnlock()
	if s.key != key {
		return bundle.Sealed{}, ErrAbsent
	}
	raw := s.data[int64(ref.Chunk)*bundle.ChunkBytes:][:x.Len(ref)]
	if s.forms != nil && s.forms[ref.Chunk].Codec != codec.Raw {
		form := s.forms[ref.Chunk]
		if chunk, ok := (bundle.Packed{Form: form, Data: room[:copy(room, raw[:form.Length])]}).Seal(x.Hash(ref)); ok {
			return chunk, nil
		}
	}
	if len(place) == 0 || &place[0] != &raw[0] {
		raw = room[:copy(room, raw)]
	}
	chunk, err := x.Seal(ref, bundle.Raw(raw), nil)
	if err != nil && (!s.whole || s.overwritten()) {
		err = ErrAbsent
	}
	return chunk, err
}

// Forget empties the buffers of a bundle.
func (p *Pool) Forget(id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key, s := range p.byKey {
		if key.Bundle == id {
			p.unlabel(s)
		}
	}
}

// Claim gives the needs of the ranks on this node. Others get those ranks' buffers last.
func (p *Pool) Claim(claims map[uint32]Claim) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(claims) < len(p.claims) { // only further checkpoints can show that the rank will not come back for its shard
		p.budget.calm = 0
	}
	p.claims = claims
	p.budget.ranks = max(p.budget.ranks, len(claims))
	p.budget.wake()
}

// Expect sets aside the part of the cap that the job needs for other things than buffers and copies.
func (p *Pool) Expect(job sizing.Job) { p.reconsider(func() { p.job = job }) }

// SetAside keeps so much more of the cap for the lists of regions, in place of what they had before.
func (p *Pool) SetAside(lists int64) { p.reconsider(func() { p.lists = lists }) }

func (p *Pool) reconsider(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	p.noteSpare()
	p.Memos.shed()
	p.shedSegments(p.limit())
	p.shedSlabs(p.limit(), p.isSurplus)
}

// Close frees every buffer that is not in use.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range slices.Clone(p.slabs) {
		if s.pins == 0 && s.holds == 0 {
			p.remove(s)
		}
	}
	for len(p.Memos.all) > 0 {
		p.Memos.all[0].drop()
	}
	p.shedSegments(0)
	p.Rooms.shedAll()
}

// Usage returns the bytes allocated, apart from the cache's, and the cap.
func (p *Pool) Usage() (used, limit int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(p.used()-p.Cache.bytes(), p.buffered()+p.committed()) + p.aside(), p.capacity
}

// Room returns the cap, or less if that is all that the system's limit leaves.
func (p *Pool) Room() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lasting() + p.aside()
}

func (p *Pool) claimed() (n int64) {
	for _, c := range p.claims {
		n += Round(c.Bytes)
	}
	return n
}

func (p *Pool) isClaimed(s *slab) bool {
	_, ok := p.claims[s.rank]
	return ok
}
