package tier

import "halyard.example/kedge/internal/base/sizing"

// Growth gives buffers room before their ranks need it. See journal/buffers-that-grow.md.
type Growth struct{ pool *Pool }

// Ahead makes room in rank's largest buffer for a state of so many bytes to grow as it just has, four times over.
// It at most doubles the buffer, and takes only memory that the pool can do without. It reports whether it did so, and
// else whether it might once the buffer is idle.
func (g Growth) Ahead(rank uint32, bytes, growth int64) (grown, busy bool) {
	p := g.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	var largest *slab
	for _, s := range p.slabs {
		if s.rank == rank && (largest == nil || s.size() > largest.size()) {
			largest = s
		}
	}
	if largest == nil || largest.size() >= bytes+min(bytes, 2*growth) || p.ended() {
		return false, false
	}
	if largest.pins > 0 && (largest.offer.Load() == nil || largest.pins > 1) {
		return false, true
	}
	p.measure()
	size := min(Round(bytes+min(bytes, 4*growth)), largest.size()+g.room()/Block*Block)
	if size < bytes+growth || size <= largest.size() {
		return false, false
	} else if !p.withdraw(largest) {
		return false, true
	}
	if _, err := p.fit(largest, rank, size); err != nil {
		return false, false
	}
	largest.ahead = true
	p.pages.add(largest.touched, largest.numaNode, needLater)
	return true, false
}

// room leaves every rank room for a second buffer. With no disk, it leaves the copies that of twice the state.
func (g Growth) room() int64 {
	p := g.pool
	if p.job.Diskless && 2*sizing.Of(p.job).Buffers > p.affordable() {
		return 0
	}
	return p.affordable() - p.used() - p.claimed()
}

// stays reports whether a buffer that has grown ahead of its rank keeps that room, for a snapshot of size bytes.
func (g Growth) stays(s *slab, rank uint32, size int64) bool {
	return s.ahead && s.rank == rank && s.size() <= 4*size && !g.pool.wastes(s, size)
}
