package restore

import (
	"errors"
	"slices"
	"sync"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
)

const (
	mostRecentBytes, mostRecentChunks = 128 << 20, 1024
	// A chunk gives way only once so many lookups have passed it by. If the ranks need more chunks
	// than fit, they would otherwise push out each other's just before their next use.
	idleLookups = 512
)

type chunkID struct {
	bundle uint64
	ref    bundle.Ref
}

// recentChunks keeps verified chunks. They lie outside Go's heap, where they would take twice the memory.
type recentChunks struct {
	mu             sync.Mutex
	chunks         []recentChunk // the least recently used first
	bytes, lookups int
	closed         bool
}

type recentChunk struct {
	id     chunkID
	memory []byte
	free   func()
	usedAt int // in lookups
}

func (c *recentChunks) find(id chunkID) int {
	return slices.IndexFunc(c.chunks, func(r recentChunk) bool { return r.id == id })
}

// use lends a chunk to take, and reports whether it had that chunk.
func (c *recentChunks) use(id chunkID, take func([]byte)) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lookups++
	i := c.find(id)
	if i < 0 {
		return false
	}
	r := c.chunks[i]
	r.usedAt = c.lookups
	c.chunks = append(slices.Delete(c.chunks, i, i+1), r)
	take(r.memory)
	return true
}

// offer keeps a copy of a chunk, if there is room.
func (c *recentChunks) offer(pool *tier.Pool, id chunkID, chunk []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || c.find(id) >= 0 {
		return
	}
	for c.bytes+len(chunk) > mostRecentBytes || len(c.chunks) == mostRecentChunks {
		if c.lookups-c.chunks[0].usedAt < idleLookups {
			return
		}
		c.dropOldest()
	}
	memory, free, err := pool.Spare(len(chunk))
	for errors.Is(err, tier.ErrFull) && len(c.chunks) > 0 && c.lookups-c.chunks[0].usedAt >= idleLookups {
		c.dropOldest()
		memory, free, err = pool.Spare(len(chunk))
	}
	if err != nil {
		return // it will be read again
	}
	copy(memory, chunk)
	c.chunks, c.bytes = append(c.chunks, recentChunk{id, memory[:len(chunk)], free, c.lookups}), c.bytes+cap(memory)
}

func (c *recentChunks) dropOldest() {
	c.bytes -= cap(c.chunks[0].memory)
	c.chunks[0].free()
	c.chunks = slices.Delete(c.chunks, 0, 1)
}

func (c *recentChunks) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.closed = true; len(c.chunks) > 0; {
		c.dropOldest()
	}
}
