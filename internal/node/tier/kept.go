package tier

import (
	"context"
	"sync"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/rlimit"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/affinity"
)

// segmentBytes is the step in which a copy in memory grows. What is left over at a segment's end is small beside it.
const segmentBytes = 32 << 20

// segment is private memory that holds chunks end to end. New pages are dear, so it serves one copy after another.
type segment struct {
	data    []byte
	unmap   func()
	touched int64 // its pages exist up to here
}

func newSegment() (*segment, error) {
	if err := rlimit.CheckMapping(segmentBytes); err != nil {
		return nil, err
	}
	data, unmap, err := mapAligned(-1, segmentBytes)
	if err == nil {
		_ = unix.Madvise(data[hugePage:], unix.MADV_HUGEPAGE) // a small copy needs no whole huge page
	}
	return &segment{data: data, unmap: unmap}, err
}

// Kept is a copy of a bundle in memory, as a File is one on the disk.
type Kept struct {
	pool     *Pool
	optional bool

	mu       sync.Mutex
	readers  int
	aborted  bool
	segments []*segment
	end      int64 // in the last
	chunks   map[bundle.Ref]bundle.Packed

	// The pool's lock guards these.
	placed, promised int64
}

// Keep starts a copy. One that is optional leaves the job more room.
func (p *Pool) Keep(optional bool) *Kept {
	return &Kept{pool: p, optional: optional, chunks: map[bundle.Ref]bundle.Packed{}}
}

// Reserve makes sure of room for so many bytes more, or fails with ErrFull.
func (k *Kept) Reserve(_ uint32, bytes int64) error {
	p := k.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure()
	ceiling := p.ceiling()
	if k.optional {
		ceiling = p.affordable()
	}
	// Copies cannot leave in time for a restore, so they leave room for the buffers of the largest of them.
	if p.kept+p.promised+bytes+max(p.largestCopy(), p.copies[k]+Round(bytes)) > ceiling {
		return p.full(ceiling, p.limit)
	}
	wanted := func() int64 { return p.used() + max(0, p.promised+bytes-max(p.promised, p.idleBytes())) }
	modest := ceiling
	if k.optional && p.budget.lean { // the copy takes the place of spare buffers
		modest = min(ceiling, max(leanFloor, leanDepth*p.claimed()))
	}
	if excess := wanted() - modest; excess > 0 {
		p.shedSlabs(p.used()-excess, p.isSurplus)
	}
	if wanted() > ceiling {
		return p.full(ceiling, p.limit)
	}
	k.promised += bytes
	p.promised += bytes
	p.copies[k] += Round(bytes)
	return nil
}

func (p *Pool) largestCopy() (most int64) {
	for _, bytes := range p.copies {
		most = max(most, bytes)
	}
	return most
}

// Put takes a chunk of a reserved shard, whose bytes fill delivers.
func (k *Kept) Put(_ context.Context, ref bundle.Ref, length int, fill Fill) error {
	data, err := k.place(int64(length))
	if err != nil {
		return err
	}
	chunk, err := fill(data)
	if err == nil {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.chunks[ref] = bundle.Packed{Form: chunk.Form(), Data: data}
	}
	return err
}

// Add is Put for a chunk that is at hand.
func (k *Kept) Add(ctx context.Context, ref bundle.Ref, chunk bundle.Sealed) error {
	return k.Put(ctx, ref, len(chunk.Bytes()), func(dst []byte) (bundle.Sealed, error) { return chunk.CopyTo(dst), nil })
}

func (k *Kept) place(bytes int64) ([]byte, error) {
	p := k.pool
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.segments) == 0 || k.end+bytes > segmentBytes {
		k.trim()
		s, err := p.takeSegment()
		if err != nil {
			return nil, err
		}
		k.segments, k.end = append(k.segments, s), 0
	}
	s := k.segments[len(k.segments)-1]
	k.end += bytes
	s.touched = max(s.touched, k.end)
	p.mu.Lock()
	defer p.mu.Unlock()
	k.account(bytes, -min(bytes, k.promised))
	// Reserve counted on idle pages, and the segment that was taken may have had few of them.
	p.shedSegments(p.limit)
	return s.data[k.end-bytes : k.end : k.end], nil
}

func (k *Kept) account(placed, promised int64) {
	k.placed, k.pool.kept = k.placed+placed, k.pool.kept+placed
	k.promised, k.pool.promised = k.promised+promised, k.pool.promised+promised
}

// trim gives up the pages after the last chunk, if the cap is near enough for them to matter.
func (k *Kept) trim() {
	if used, limit := k.pool.Usage(); len(k.segments) > 0 && used > limit/2 {
		s := k.segments[len(k.segments)-1]
		s.touched = k.end
		_ = unix.Madvise(s.data[Round(k.end):], unix.MADV_DONTNEED)
	}
}

func (p *Pool) takeSegment() (*segment, error) {
	p.mu.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		defer p.mu.Unlock()
		s := p.idle[last]
		p.idle = p.idle[:last]
		return s, nil
	}
	p.budget.wake()
	p.mu.Unlock()
	return newSegment()
}

// Finish gives back the room that compression has saved. No Put follows.
func (k *Kept) Finish() {
	k.mu.Lock()
	k.trim()
	k.mu.Unlock()
	k.pool.mu.Lock()
	k.account(0, -k.promised)
	k.pool.mu.Unlock()
	k.pool.freed()
}

// Read lends a chunk until release, unverified. It has no bytes once the copy has been given up.
func (k *Kept) Read(ref bundle.Ref) (p bundle.Packed, release func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.readers++
	return k.chunks[ref], func() { k.free(func() { k.readers-- }) }
}

// Abort gives the copy up, whole or not, when no Put is running.
func (k *Kept) Abort() { k.free(func() { k.aborted, k.chunks = true, nil }) }

// free makes a change, and frees the memory if nobody has a use for it after that.
func (k *Kept) free(change func()) {
	p := k.pool
	k.mu.Lock()
	if change(); !k.aborted || k.readers > 0 {
		k.mu.Unlock()
		return
	}
	segments := k.segments
	k.segments = nil
	k.mu.Unlock()
	p.mu.Lock()
	k.account(-k.placed, -k.promised)
	delete(p.copies, k)
	for i := range segments { // so that they are taken in the same order
		p.idle = append(p.idle, segments[len(segments)-1-i])
	}
	p.shedSegments(p.limit)
	p.mu.Unlock()
	p.freed()
}

func (p *Pool) idleBytes() (n int64) {
	for _, s := range p.idle {
		n += s.touched
	}
	return n
}

// shedSegments closes idle segments until the pool is within limit.
func (p *Pool) shedSegments(limit int64) {
	for len(p.idle) > 0 && p.used() > limit {
		p.idle[0].unmap()
		p.idle = p.idle[1:]
	}
}

// Stock has pages ready for so many bytes of copies, if the cap is far off. Otherwise the first saves would wait for them.
func (p *Pool) Stock(bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure()
	for ; p.kept+p.idleBytes()+p.stocking+segmentBytes <= bytes && p.used()+p.stocking+segmentBytes <= p.affordable()/2; p.stocking += segmentBytes {
		p.pages.add(newTouching(segmentBytes, segmentBytes, func(_, _ int64) error { return p.stockSegment() }, func() {}), affinity.Anywhere, needLater)
	}
}

func (p *Pool) stockSegment() error {
	s, err := newSegment()
	if err == nil {
		_ = unix.Madvise(s.data, unix.MADV_HUGEPAGE)
		for ; s.touched < segmentBytes; s.touched += Block {
			s.data[s.touched] = 0
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stocking -= segmentBytes; err == nil {
		p.idle = append(p.idle, s)
		p.shedSegments(p.affordable())
		p.budget.wake()
	}
	return err
}
