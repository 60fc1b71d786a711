package tier

import (
	"context"
	"slices"
	"sync"

	"halyard.example/kedge/internal/base/uncached"
	"halyard.example/kedge/internal/format/bundle"
)

// Kept is a copy of a bundle in memory, as a File is one on the disk. Its chunks lie end to end, with no byte between them.
type Kept struct {
	pool     *Pool
	optional bool
	faults   faults

	// gathering is held to touch borrowed memory, and exclusively to give that back.
	gathering sync.RWMutex

	mu       sync.Mutex
	users    int // of the segments, besides Put
	aborted  bool
	segments []*segment
	end      int64 // in the last
	loan     *Loan
	lent     [][]byte // all of the loan
	owed     int64    // the bytes of its chunks that lie there
	chunks   map[bundle.Ref]keptChunk

	lingering *Lingering // gets its segments once it is freed

	// The pool's lock guards these.
	promise *Grant
	state   int64 // the buffers that a restore of it would take
}

// keptChunk is in one piece, unless it has come to the end of a segment or lies in borrowed memory.
type keptChunk struct {
	form     bundle.Form
	pieces   [][]byte
	borrowed int // of the first pieces
}

// Keep starts a copy. One that is optional leaves the job more room, and lends its memory to no reader.
func (p *Pool) Keep(optional bool) *Kept {
	return &Kept{pool: p, optional: optional, chunks: map[bundle.Ref]keptChunk{}, promise: p.ledger.grant(forPromise, 0)}
}

// Reserve is Promise for a shard whose packed size is not known. Only a copy that is optional asks for room as if it were raw.
func (k *Kept) Reserve(_ uint32, shardBytes int64) error {
	if k.optional {
		return k.Promise(shardBytes, shardBytes)
	}
	return k.Promise(0, shardBytes)
}

// Promise makes sure of room for so many packed bytes more, which hold so much more state, or fails with ErrFull.
func (k *Kept) Promise(packed, state int64) error {
	k.pool.mu.Lock()
	defer k.pool.mu.Unlock()
	return k.promiseMore(packed, state)
}

func (k *Kept) promiseMore(packed, state int64) error {
	p := k.pool
	p.measure()
	ceiling := p.lasting()
	if k.optional {
		ceiling = p.affordable()
	}
	if state > 0 {
		state = Round(state)
	}
	// Copies cannot leave in time for a restore, so they leave room for the buffers of the largest of them.
	if p.committed()+packed+max(p.largestCopy(), k.state+state) > ceiling {
		return p.whyFull(ceiling, p.limit())
	}
	modest := ceiling
	if k.optional && p.budget.lean { // the copy takes the place of spare buffers
		modest = min(ceiling, max(leanFloor, leanDepth*p.claimed()))
	}
	wanted := func() int64 { return p.buffered() + p.committed() + packed }
	if excess := wanted() - modest; excess > 0 {
		// A copy that must be kept may be on its way out of a rank's older buffer, which the rank then gets back.
		p.shedSlabs(p.used()-excess, func(s *slab) bool { return p.isSurplus(s) || !k.optional && p.inUse(s.rank) > 0 })
	}
	if wanted() > ceiling {
		return p.whyFull(ceiling, p.limit())
	}
	k.promise.resize(k.promise.bytes + packed)
	k.state += state
	p.copies[k] = true
	p.Memos.shed()
	return nil
}

// ExpectRestore has copies leave room for the buffers of so much state, unless this node is too small to take that in.
func (p *Pool) ExpectRestore(state int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.expected = state
}

func (p *Pool) largestCopy() (most int64) {
	if p.expected > 0 && 2*Round(p.expected) <= p.lasting() {
		most = Round(p.expected)
	}
	for k := range p.copies {
		most = max(most, k.state)
	}
	return most
}

// Fits fails with ErrFull unless so many bytes of copies in all would leave room for the ranks' buffers, and for a restore of so much state.
func (p *Pool) Fits(copies, state int64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure()
	if ceiling := p.lasting(); copies+max(p.claimed(), p.largestCopy(), state) > ceiling {
		return p.whyFull(ceiling, p.limit())
	}
	return nil
}

// Put takes a chunk, whose bytes fill delivers. Beyond what was promised, it may fail with ErrFull.
func (k *Kept) Put(ctx context.Context, ref bundle.Ref, length int, fill Fill) error {
	place, err := k.placeWhole(int64(length))
	if err != nil {
		return err
	} else if place != nil {
		k.faults.populate(place)
		chunk, err := fill(place)
		if err == nil {
			k.list(ref, keptChunk{form: chunk.Form(), pieces: [][]byte{place}})
		}
		return err
	}
	room, release, err := k.pool.Rooms.Take()
	if err != nil {
		return err
	}
	defer release()
	chunk, err := fill(room[:length])
	if err != nil {
		return err
	}
	return k.Add(ctx, ref, chunk)
}

// placeWhole returns nil if the next chunk would not be in one piece of the copy's own.
func (k *Kept) placeWhole(bytes int64) ([]byte, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if left := k.left(); k.loan.Bytes() > 0 || left > 0 && left < bytes {
		return nil, nil
	}
	return k.extend(bytes)
}

// Add is Put for a chunk that is at hand.
func (k *Kept) Add(_ context.Context, ref bundle.Ref, chunk bundle.Sealed) error {
	k.mu.Lock()
	pieces, rest := k.loan.take(int64(len(chunk.Bytes())))
	c := keptChunk{form: chunk.Form(), borrowed: len(pieces)}
	own, err := k.place(rest)
	k.mu.Unlock()
	if err == nil {
		k.faults.populate(own...)
		c.pieces = slices.Concat(pieces, own)
		copyPieces(c.pieces, [][]byte{chunk.Bytes()})
		k.list(ref, c)
	}
	return err
}

func (k *Kept) list(ref bundle.Ref, c keptChunk) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.aborted {
		k.owed += c.owed() - k.chunks[ref].owed()
		k.chunks[ref] = c
	}
}

// copyPieces is copy for bytes that lie in pieces. There is room for them all.
func copyPieces(to, from [][]byte) {
	var dst []byte
	for _, src := range from {
		for len(src) > 0 {
			if len(dst) == 0 {
				dst, to = to[0], to[1:]
			}
			n := uncached.Copy(dst, src)
			dst, src = dst[n:], src[n:]
		}
	}
}

// left is the room in the last segment.
func (k *Kept) left() int64 {
	if len(k.segments) == 0 {
		return 0
	}
	return int64(len(k.segments[len(k.segments)-1].data)) - k.end
}

// place returns the next bytes of the copy's own memory. The caller holds k.mu.
func (k *Kept) place(bytes int64) (pieces [][]byte, err error) {
	for bytes > 0 {
		piece, err := k.extend(bytes)
		if err != nil {
			return nil, err
		}
		pieces, bytes = append(pieces, piece), bytes-int64(len(piece))
	}
	return pieces, nil
}

// extend is place for as many of the bytes as fit in one segment.
func (k *Kept) extend(bytes int64) ([]byte, error) {
	p := k.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if k.left() == 0 {
		s, err := p.takeSegment(k.state)
		if err != nil {
			return nil, err
		}
		k.segments, k.end = append(k.segments, s), 0
		// It keeps no pages beyond its promise, which others may need. With no promise, it keeps those that nobody has been promised.
		if k.promise.bytes > 0 || p.ledger.of(forPromise) > p.ledger.of(forIdle) {
			s.cut(max(bytes, k.promise.bytes))
		}
		k.promise.resize(max(0, k.promise.bytes-s.pages.bytes))
	}
	s, bytes := k.segments[len(k.segments)-1], min(bytes, k.left())
	if more := k.end + bytes - s.pages.bytes; more > 0 {
		if lacking := more - k.promise.bytes; lacking > 0 {
			if err := k.promiseMore(lacking, 0); err != nil {
				return nil, err
			}
		}
		// The promise may have counted on idle pages, so as many of those go as new ones come.
		before := p.used()
		k.promise.resize(k.promise.bytes - more)
		s.pages.resize(k.end + bytes)
		p.shedSegments(max(before, p.Cache.ceiling()))
	}
	k.end += bytes
	return s.data[k.end-bytes : k.end : k.end], nil
}

// Finish gives back the room that the copy has not used, and returns its packed bytes. No Put follows.
func (k *Kept) Finish() (packed int64) {
	k.mu.Lock()
	k.pool.mu.Lock()
	if len(k.segments) > 0 {
		k.segments[len(k.segments)-1].cut(k.end)
	}
	k.promise.Release()
	k.pool.mu.Unlock()
	for _, c := range k.chunks {
		packed += int64(c.form.Length)
	}
	k.mu.Unlock()
	k.pool.freed()
	return packed
}

// Read lends a chunk until release, unverified. It has no bytes once the copy has been given up.
func (k *Kept) Read(ref bundle.Ref) (p bundle.Packed, release func(), err error) {
	k.gathering.RLock()
	defer k.gathering.RUnlock()
	c, done := k.use(ref)
	// A reader may wait for a disk, a peer or the store, and must not keep memory from the job meanwhile.
	if len(c.pieces) == 1 && c.borrowed == 0 && !k.optional {
		return bundle.Packed{Form: c.form, Data: c.pieces[0]}, done, nil
	}
	defer done()
	room, release, err := k.pool.Rooms.Take()
	if err != nil {
		return p, nil, err
	}
	copyPieces([][]byte{room}, c.pieces)
	return bundle.Packed{Form: c.form, Data: room[:c.form.Length]}, release, nil
}

// use keeps the segments until done.
func (k *Kept) use(ref bundle.Ref) (_ keptChunk, done func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.users++
	return k.chunks[ref], func() { k.free(func() { k.users-- }) }
}

// Abort gives the copy up, whole or not, when no Put is running.
func (k *Kept) Abort() {
	k.free(func() { k.aborted, k.chunks, k.owed = true, nil, 0 })
	k.endLoan()
}

// free makes a change, and frees the memory if nobody has a use for it after that.
func (k *Kept) free(change func()) {
	p := k.pool
	k.mu.Lock()
	if change(); !k.aborted || k.users > 0 {
		k.mu.Unlock()
		return
	}
	p.mu.Lock()
	k.promise.Release()
	delete(p.copies, k)
	if k.lingering != nil {
		p.Cache.linger(k.lingering, k.segments)
	} else {
		for _, s := range slices.Backward(k.segments) { // so that they are taken in the same order
			p.addIdle(s)
		}
	}
	k.segments, k.lingering = nil, nil
	p.shedSegments(p.limit())
	p.mu.Unlock()
	k.mu.Unlock()
	p.freed()
}
