package sched

import (
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
)

// Scratch lends room for single chunks, outside the Go heap and the pool. Mapping a chunk afresh costs
// more than hashing it, so each is kept until a whole period has passed in which it was not needed.
type Scratch struct {
	mu     sync.Mutex
	free   []scratchChunk // the last to come back is lent first, while it is in the cache
	unused int            // the fewest that were free in this period
}

type scratchChunk struct {
	memory []byte
	unmap  func()
}

// Take returns a whole chunk's room. Its callers bound how many are out.
func (s *Scratch) Take() (room []byte, release func(), err error) {
	var c scratchChunk
	s.mu.Lock()
	if n := len(s.free) - 1; n >= 0 {
		c, s.free, s.unused = s.free[n], s.free[:n], min(s.unused, n)
	}
	s.mu.Unlock()
	if c.memory == nil {
		if c.memory, c.unmap, err = tier.Scratch(bundle.ChunkBytes); err != nil {
			return nil, nil, err
		}
	}
	return c.memory, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.free = append(s.free, c)
	}, nil
}

// Trim ends a period.
func (s *Scratch) Trim() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.free[:s.unused] {
		c.unmap()
	}
	s.free = slices.Delete(s.free, 0, s.unused)
	s.unused = len(s.free)
}

// firmChunks are too little memory to matter to the ranks.
const firmChunks = 32

// Rest lets the kernel take the pages of free chunks back, should the ranks need them.
func (s *Scratch) Rest() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.free[:max(0, len(s.free)-firmChunks)] {
		_ = unix.Madvise(c.memory, unix.MADV_FREE) // only a hint
	}
}
