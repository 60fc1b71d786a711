// Package tier is a node's memory and disk, each under its cap.
package tier

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"halyard.example/kedge/internal/format/bundle"
)

// ErrFull means that a cap leaves no room now.
var ErrFull = errors.New("no room")

// Key names a shard of a bundle.
type Key struct {
	Bundle uint64
	Rank   uint32
}

// Pool is a cache of shards in buffers that are allocated once and reused. A
// buffer that nobody pins may be taken for something else at any time.
type Pool struct {
	limit int64
	freed func()
	pages allocator

	mu       sync.Mutex
	slabs    []*slab
	byKey    map[Key]*slab
	lastID   uint64
	claims   map[uint32]int64 // the shard sizes of this node's ranks
	budget   budget
	favoured []uint64 // bundles to evict last
}

// NewPool returns an empty pool. It calls freed, with no lock held, when there may be new room.
func NewPool(limit int64, freed func()) *Pool {
	p := &Pool{limit: limit, freed: freed, byKey: map[Key]*slab{}, budget: budget{read: ReadMemory, changed: make(chan struct{}, 1)}}
	p.budget.note(0, ReadMemory())
	return p
}

// NewLeanPool returns a pool that keeps to LeanBytes, so that replicas and older checkpoints are only on
// the disk. It goes beyond that, up to limit, only where a checkpoint would be skipped otherwise.
func NewLeanPool(limit int64, freed func()) *Pool {
	p := NewPool(limit, freed)
	p.budget.lean = true
	return p
}

// Buffer is one pin on a slab.
type Buffer struct {
	pool    *Pool
	slab    *slab
	id      uint64
	data    []byte
	touched *touching
}

// ID differs for every memfd, and for every size of one.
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

// Pin returns a second pin on the buffer.
func (b *Buffer) Pin() *Buffer {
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

// Label says what the buffer holds: all of the shard, or some of its chunks.
func (b *Buffer) Label(key Key, whole bool) {
	p := b.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if other := p.byKey[key]; other != nil && other != b.slab {
		if other.whole && !whole {
			return
		}
		p.unlabel(other)
	}
	p.byKey[key] = b.slab
	b.slab.label(key, whole)
}

// Complete says that a buffer labelled with some of a shard now holds all of it.
func (b *Buffer) Complete() {
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	b.slab.label(b.slab.key, b.slab.key != Key{})
}

func (p *Pool) unlabel(s *slab) {
	delete(p.byKey, s.key)
	s.label(Key{}, false)
}

// Find pins the buffer labelled key, if there is one.
func (p *Pool) Find(key Key) *Buffer {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s := p.byKey[key]; s != nil && p.withdraw(s) {
		return p.pin(s)
	}
	return nil
}

// Has reports whether a buffer holds all of key.
func (p *Pool) Has(key Key) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.byKey[key]
	return s != nil && s.whole
}

// Read copies from the buffer labelled key, without keeping it from its next user.
func (p *Pool) Read(key Key, dst []byte, offset int64) (found, whole bool) {
	p.mu.Lock()
	s := p.byKey[key]
	p.mu.Unlock()
	if s == nil {
		return false, false
	}
	s.moving.RLock()
	defer s.moving.RUnlock()
	if s.key != key {
		return false, false
	}
	if src := s.data[offset:]; &src[0] != &dst[0] {
		copy(dst, src)
	}
	return !s.overwritten(), s.whole
}

// Forget empties the buffers of the bundles that unwanted picks.
func (p *Pool) Forget(unwanted func(bundle uint64) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key, s := range p.byKey {
		if unwanted(key.Bundle) {
			p.unlabel(s)
		}
	}
}

// Favour names the bundles that stay in memory while the cap allows.
func (p *Pool) Favour(bundles []uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.favoured = bundles
}

// Claim gives the shard size of each rank on this node. Others get those ranks' buffers last.
func (p *Pool) Claim(sizes map[uint32]int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.claims = sizes
	p.budget.ranks = max(p.budget.ranks, len(sizes))
	p.budget.wake()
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
}

// Usage returns the bytes allocated, and the cap.
func (p *Pool) Usage() (used, limit int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used(), p.limit
}

func (p *Pool) total(counts func(*slab) bool) (n int64) {
	for _, s := range p.slabs {
		if counts(s) {
			n += s.size()
		}
	}
	return n
}

func (p *Pool) used() int64 { return p.total(func(*slab) bool { return true }) }

func (p *Pool) claimed() (n int64) {
	for _, bytes := range p.claims {
		n += Round(bytes)
	}
	return n
}

func (p *Pool) isFavoured(s *slab) bool {
	return s.key != Key{} && slices.Contains(p.favoured, s.key.Bundle)
}

func (p *Pool) isClaimed(s *slab) bool {
	_, ok := p.claims[s.rank]
	return ok
}

// cost orders the ways to find a buffer for a rank.
type cost int

const (
	ownEmpty cost = iota
	ownStale
	strayEmpty
	grow // a new buffer, if the cap allows
	strayStale
	ownFavoured
	othersStale
	othersFavoured
)

func (p *Pool) cost(s *slab, rank uint32) cost {
	empty, favoured := s.key == Key{}, p.isFavoured(s)
	switch {
	case s.rank == rank && empty:
		return ownEmpty
	case s.rank == rank && favoured:
		return ownFavoured
	case s.rank == rank:
		return ownStale
	case favoured:
		return othersFavoured
	case p.isClaimed(s):
		return othersStale
	case empty:
		return strayEmpty
	}
	return strayStale
}

// Take pins an empty buffer for a shard of rank, evicting whatever it must. Its
// ErrFull is a *Shortage if the cap had room, and the system has none.
func (p *Pool) Take(rank uint32, bytes int64) (*Buffer, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure()
	size, limit := Round(bytes), p.limit
	if p.budget.lean && p.inUse(rank) >= leanDepth {
		limit = min(limit, max(leanFloor, p.used()))
	}
	ceiling := min(limit, p.ceiling())
	b, err := p.take(rank, size, othersFavoured, ceiling)
	if errors.Is(err, ErrFull) && p.withdrawAll() {
		b, err = p.take(rank, size, othersFavoured, ceiling)
	}
	if errors.Is(err, ErrFull) && ceiling < limit {
		p.budget.short = true
		p.budget.wake()
		return nil, &Shortage{p.budget.system}
	}
	return b, err
}

// TakeOptional is Take for a shard that can do without memory. It leaves this
// node's ranks room for two snapshots, and evicts nothing of theirs.
func (p *Pool) TakeOptional(rank uint32, bytes int64) (*Buffer, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure()
	return p.takeOptional(rank, bytes, p.comfort())
}

// Borrow is TakeOptional for a shard that a restore here may be about to want. A lean pool
// gives it a buffer too, unless the node has ranks and this is not one of them.
func (p *Pool) Borrow(rank uint32, bytes int64) (*Buffer, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.takeOptional(rank, bytes, p.borrowLimit(rank))
}

// CanBorrow reports whether a shard can be pinned and leave the room that Borrow does.
func (p *Pool) CanBorrow(rank uint32, bytes int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.hasRoom(bytes, p.borrowLimit(rank))
}

func (p *Pool) borrowLimit(rank uint32) int64 {
	p.measure()
	if _, here := p.claims[rank]; here || len(p.claims) == 0 {
		return p.lessScratch(p.affordable())
	}
	return p.comfort()
}

func (p *Pool) takeOptional(rank uint32, bytes, limit int64) (*Buffer, error) {
	if !p.hasRoom(bytes, limit) {
		return nil, ErrFull
	}
	return p.take(rank, Round(bytes), strayStale, limit)
}

func (p *Pool) hasRoom(bytes, limit int64) bool {
	guests := Round(bytes) + p.total(func(s *slab) bool { return s.pins > 0 && !p.isClaimed(s) })
	// Ranks that have yet to say their size are taken to be as large as the guests.
	return guests+2*max(p.claimed(), guests) <= limit
}

func (p *Pool) take(rank uint32, size int64, dearest cost, limit int64) (*Buffer, error) {
	var idle []*slab
	for _, s := range p.slabs {
		if s.pins == 0 && p.cost(s, rank) <= dearest {
			idle = append(idle, s)
		}
	}
	misfit := func(s *slab) int64 { return max(s.size()-size, 4*(size-s.size())) }
	slices.SortFunc(idle, func(a, b *slab) int {
		return cmp.Or(cmp.Compare(p.cost(a, rank), p.cost(b, rank)), cmp.Compare(misfit(a), misfit(b)))
	})
	room := limit - p.used()
	var chosen *slab
	if len(idle) > 0 {
		// Keeping a favoured shard is worth a new buffer only if every rank can have one.
		c := p.cost(idle[0], rank)
		if c < grow || room < size || c == ownFavoured && 2*p.claimed() > p.comfort() || c == strayStale && p.used()+size > p.comfort() {
			chosen, idle = idle[0], idle[1:]
			room += chosen.size()
		}
	}
	if !p.evict(idle, size-room) {
		return nil, ErrFull
	}
	if chosen != nil {
		// Before it is resized, or a reader would take what is left for the whole shard.
		p.unlabel(chosen)
	}
	s, err := p.fit(chosen, size)
	if err != nil {
		return nil, err
	}
	s.rank = rank
	p.pages.add(s.touched, needNow)
	b := p.pin(s)
	p.noteTaken(s)
	return b, nil
}

// evict closes the first of victims until they have given up bytes, or closes none.
func (p *Pool) evict(victims []*slab, bytes int64) bool {
	var doomed []*slab
	for _, s := range victims {
		if bytes > 0 && s.holds == 0 {
			doomed = append(doomed, s)
			bytes -= s.size()
		}
	}
	if bytes > 0 {
		return false
	}
	for _, s := range doomed {
		p.remove(s)
	}
	return true
}

func (p *Pool) remove(s *slab) {
	p.unlabel(s)
	s.close()
	p.slabs = slices.DeleteFunc(p.slabs, func(other *slab) bool { return other == s })
}

// fit makes s, or a new slab if s is nil, hold size bytes and not many more.
// The caller has its pages allocated.
func (p *Pool) fit(s *slab, size int64) (*slab, error) {
	if s == nil {
		var err error
		if s, err = newSlab(); err != nil {
			return nil, err
		}
		p.slabs = append(p.slabs, s)
	} else if s.size() >= size && (s.holds > 0 || s.size() <= size+size/16) {
		if !s.touched.failed() {
			return s, nil
		}
		size = s.size()
	}
	p.lastID++
	p.budget.wake()
	p.pages.makeWay()
	defer p.pages.makeWay()
	if err := s.resize(size, p.lastID); err != nil {
		if s.holds == 0 {
			p.remove(s)
		}
		return nil, err
	}
	return s, nil
}
