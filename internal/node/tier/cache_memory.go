package tier

import (
	"slices"
	"sync"

	"halyard.example/kedge/internal/format/bundle"
)

// MemoryCache is the cache of a node with no disk: copies that were dropped, and whose pages nothing has needed yet. They count
// as idle, so whatever may take or give back idle pages takes these once the others have gone. The pool's lock guards it.
type MemoryCache struct {
	pool   *Pool
	copies []*Lingering // the first goes first
}

// Lingering is a copy in the MemoryCache.
type Lingering struct {
	Index *bundle.Index

	own      bool
	mu       sync.RWMutex // is held for one copy of a chunk at most
	chunks   map[bundle.Ref]keptChunk
	segments []*segment
}

// Cache is Abort for a whole copy, which can still be read until its pages are needed. The node's own bundles go last.
func (k *Kept) Cache(x *bundle.Index, own bool) {
	k.mu.Lock()
	if k.owed == 0 && !k.aborted { // or it lies in the ranks' buffers
		k.lingering = &Lingering{Index: x, own: own, chunks: k.chunks}
	}
	k.mu.Unlock()
	k.Abort()
}

// linger takes over a copy's segments.
func (c *MemoryCache) linger(l *Lingering, segments []*segment) {
	for _, s := range segments {
		s.pages.turn(forIdle)
	}
	at := 0
	if l.segments = segments; l.own {
		at = len(c.copies)
	}
	c.copies = slices.Insert(c.copies, at, l)
}

// evict makes plain idle pages of a copy in the cache.
func (c *MemoryCache) evict(l *Lingering) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range slices.Backward(l.segments) {
		c.pool.addIdle(s)
	}
	l.chunks, l.segments = nil, nil
	c.copies = slices.DeleteFunc(c.copies, func(other *Lingering) bool { return other == l })
}

// findIdle reports whether there is an idle segment, if need be from the cache.
func (c *MemoryCache) findIdle() bool {
	for len(c.pool.idle) == 0 && len(c.copies) > 0 {
		c.evict(c.copies[0])
	}
	return len(c.pool.idle) > 0
}

// ceiling returns how far new copies may grow with fresh pages before they take those of the cache. It is 0 with no cache.
func (c *MemoryCache) ceiling() int64 {
	if len(c.copies) == 0 {
		return 0
	}
	p := c.pool
	return min(p.affordable(), p.lasting()) - max(0, p.claimed()-p.buffered()) - p.ledger.of(forPromise)
}

// bytes returns those of the cache's pages.
func (c *MemoryCache) bytes() (n int64) {
	for _, l := range c.copies {
		for _, s := range l.segments {
			n += s.pages.bytes
		}
	}
	return n
}

// All returns the copies in the cache.
func (c *MemoryCache) All() []*Lingering {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	return slices.Clone(c.copies)
}

// Uncache gives up those that pass the test, and reports whether there were any.
func (c *MemoryCache) Uncache(stale func(*bundle.Index) bool) (some bool) {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	for _, l := range slices.Clone(c.copies) {
		if stale(l.Index) {
			c.evict(l)
			some = true
		}
	}
	return some
}

// Read copies a chunk into room, unverified. It fails with ErrAbsent once the pages have been taken.
func (l *Lingering) Read(ref bundle.Ref, room []byte) (bundle.Packed, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	c, found := l.chunks[ref]
	if !found {
		return bundle.Packed{}, ErrAbsent
	}
	copyPieces([][]byte{room}, c.pieces)
	return bundle.Packed{Form: c.form, Data: room[:c.form.Length]}, nil
}
