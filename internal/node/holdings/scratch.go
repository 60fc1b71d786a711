package holdings

import (
	"slices"
	"sync"

	"halyard.example/kedge/internal/base/tick"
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

// trim ends a period.
func (s *Scratch) trim() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.free[:s.unused] {
		c.unmap()
	}
	s.free = slices.Delete(s.free, 0, s.unused)
	s.unused = len(s.free)
}

// scratchPeriod is longer than the gap between the drains of a job that is small enough for mappings to matter.
const scratchPeriod = 6 * tick.Chores

func (set *Set) trimScratch() {
	for set.Life.Err() == nil {
		select {
		case <-tick.After(scratchPeriod):
		case <-set.Life.Done():
		}
		set.Scratch.trim()
	}
}
