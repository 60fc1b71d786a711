package tier

import "math"

// nobody is the rank of a buffer that has not been used yet.
const nobody = math.MaxUint32

// Prepare gives rank up to count buffers of at least bytes, as far as the cap
// allows that many for every rank, and evicts no shard to do it. It returns the
// rank's buffers. They are not pinned: until release, only their memfds stay valid.
func (p *Pool) Prepare(rank uint32, bytes int64, count int) (buffers []*Buffer, release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure()
	size := Round(bytes)
	count = min(count, max(1, int(p.comfort()/max(size, p.claimed()))))
	var own, surplus []*slab
	seen := map[uint32]int{}
	for _, s := range p.slabs {
		seen[s.rank]++
		if s.rank == rank {
			own = append(own, s)
		} else if s.pins == 0 && s.key == (Key{}) && (!p.isClaimed(s) || seen[s.rank] > count) {
			surplus = append(surplus, s)
		}
	}
	for len(own) < count {
		var stray *slab
		if len(surplus) > 0 {
			stray, surplus = surplus[0], surplus[1:]
		}
		own = append(own, stray)
	}
	var held []*slab
	need := needFirst
	for _, s := range own {
		if s == nil || s.size() < size {
			more := size
			if s != nil {
				more -= s.size()
			}
			if s != nil && s.pins > 0 || p.used()+more > p.ceiling() {
				continue
			}
			var err error
			if s, err = p.fit(s, size); err != nil {
				continue
			}
		}
		p.pages.add(s.touched, need)
		if s.key == (Key{}) {
			need = needLater
		}
		s.rank = rank
		s.holds++
		held = append(held, s)
		buffers = append(buffers, p.view(s))
	}
	return buffers, func() {
		p.mu.Lock()
		for _, s := range held {
			s.holds--
		}
		p.mu.Unlock()
		p.freed()
	}
}

// Stock allocates up to count buffers of bytes for replicas, whose shards are
// likely to be about as large as this node's. It leaves every rank room for own buffers.
func (p *Pool) Stock(bytes int64, own, count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure()
	size, claimed, limit := Round(bytes), p.claimed(), p.comfort()
	need := needReplica
	for range count {
		guests := size + p.total(func(s *slab) bool { return !p.isClaimed(s) })
		if p.budget.lean && !p.hasRoom(claimed, limit) {
			return
		}
		if guests > int64(count)*claimed || max(guests+int64(own)*claimed, p.used()+size) > limit {
			return
		}
		s, err := p.fit(nil, size)
		if err != nil {
			return
		}
		p.pages.add(s.touched, need)
		s.rank, need = nobody, needLater
	}
}
