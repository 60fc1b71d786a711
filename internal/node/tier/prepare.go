package tier

// Prepare gives rank a buffer of at least bytes, and a second if the pool can afford that for every rank. It evicts no
// shard to do it. It returns the rank's buffers. They are not pinned: until release, only their memfds stay valid.
func (p *Pool) Prepare(rank uint32, bytes int64) (buffers []*Buffer, release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure()
	size, count := Round(bytes), 1
	if p.affordsSecond(max(size, p.claimed())) {
		count++
	}
	var own, strays []*slab
	for _, s := range p.slabs {
		if s.rank == rank {
			own = append(own, s)
		} else if s.pins == 0 && s.key == (Key{}) && p.isSurplus(s) && (!p.isClaimed(s) || count == 1) {
			strays = append(strays, s)
		}
	}
	for len(own) < count {
		var stray *slab
		if len(strays) > 0 {
			stray, strays = strays[0], strays[1:]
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
			if p.shedSegments(p.lasting() - more); s != nil && s.pins > 0 || p.used()+more > p.lasting() {
				continue
			}
			var err error
			if s, err = p.fit(s, rank, size); err != nil {
				continue
			}
		}
		p.pages.add(s.touched, s.numaNode, need)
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
