package tier

import (
	"cmp"
	"slices"

	"halyard.example/kedge/internal/node/affinity"
)

// byWorth puts first the buffer that is least of a loss: an empty one, and else the one that was filled longest ago.
func byWorth(a, b *slab) int {
	worth := func(s *slab) uint64 {
		if s.key == (Key{}) {
			return 0
		}
		return s.taken + 1
	}
	return cmp.Compare(worth(a), worth(b))
}

// Whose an idle buffer is, for a rank that needs one.
const (
	ownReady = iota
	ownUnready
	ownUnfit // it has to be grown, or allocated anew
	stray    // of a rank that has gone
	ownGuess // it has a shard that was read ahead, of which any rank may want cells
	others   // of a rank that is here, or that it was staged for
)

func (p *Pool) whose(s *slab, rank uint32, size int64) int {
	switch {
	case s.rank == rank && s.guessed:
		return ownGuess
	case s.rank == rank && (s.size() < size || s.touched.failed()):
		return ownUnfit
	case s.rank == rank && s.ready():
		return ownReady
	case s.rank == rank:
		return ownUnready
	case p.isClaimed(s) || s.staged && s.key != Key{}:
		return others
	}
	return stray
}

// idleFor returns the buffers that nobody pins, in the order in which rank should get them.
func (p *Pool) idleFor(rank uint32, size int64) []*slab {
	idle := slices.DeleteFunc(slices.Clone(p.slabs), func(s *slab) bool { return s.pins > 0 })
	slices.SortStableFunc(idle, func(a, b *slab) int { return cmp.Or(p.whose(a, rank, size)-p.whose(b, rank, size), byWorth(a, b)) })
	return idle
}

// Obtainable returns the bytes that Take could hand out now, by evicting all that it may.
func (p *Pool) Obtainable() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure()
	room := p.ceiling() - p.committed()
	for _, s := range p.slabs {
		if s.pins > 0 && s.offer.Load() == nil {
			room -= s.size()
		}
	}
	return room
}

// Take pins an empty buffer for a snapshot of rank, evicting whatever it must. The buffer's pages may be yet to come.
// Its ErrFull is a *Shortage if the cap had room, and the system has none.
func (p *Pool) Take(rank uint32, bytes int64) (*Buffer, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dropGuesses()
	return p.take(rank, bytes, false)
}

func (p *Pool) take(rank uint32, bytes int64, staged bool) (*Buffer, error) {
	if p.ended() {
		return nil, errEnded
	}
	p.measure()
	size, limit := Round(bytes), p.limit()
	deep := p.budget.lean && p.inUse(rank) >= leanDepth && p.buffered()+size > leanFloor
	if deep {
		limit = min(limit, p.used())
	}
	ceiling := min(limit, p.ceiling())
	if staged { // Ranks may touch their memory only as they are restored. What earlier ones left never denies them one buffer each.
		ceiling = min(ceiling, max(p.lasting(), p.committed()+max(size, p.claimed(), p.largestCopy())))
	}
	s, found := p.choose(rank, size, ceiling)
	if !found && p.withdrawAll() {
		s, found = p.choose(rank, size, ceiling)
	}
	if !found && deep {
		return nil, ErrBacklog
	} else if !found {
		return nil, p.full(ceiling, limit)
	}
	if s != nil && s.holds > 0 && !staged && p.wastes(s, size) {
		return nil, ErrFull // until it can be shrunk, or the other ranks would wait for that room in vain
	}
	if s != nil {
		// Before it is resized, or a reader would take what is left for the whole shard.
		p.unlabel(s)
	}
	s, err := p.fit(s, rank, size)
	if err != nil {
		return nil, err
	}
	s.rank = rank
	p.pages.add(s.touched, s.numaNode, needNow)
	b := p.pin(s)
	p.noteTaken(s, staged)
	return b, nil
}

// wastes reports whether s is too large for size bytes, while the other ranks may need the rest.
func (p *Pool) wastes(s *slab, size int64) bool {
	return s.size() > size+size/16 && p.used()+p.claimed() > p.limit()
}

// choose returns the buffer to reuse, or nil for a new one, once it has made room for size bytes. If it cannot, it closes nothing.
func (p *Pool) choose(rank uint32, size, limit int64) (chosen *slab, found bool) {
	idle := p.idleFor(rank, size)
	room := limit - p.buffered() - p.committed()
	if len(idle) > 0 && (p.whose(idle[0], rank, size) < ownGuess || room < size) {
		chosen, idle = idle[0], idle[1:]
		size -= chosen.size()
	}
	var doomed []*slab
	for _, s := range idle {
		if room < size && s.holds == 0 {
			doomed = append(doomed, s)
			room += s.size()
		}
	}
	if room < size {
		return nil, false
	}
	for _, s := range doomed {
		p.remove(s)
	}
	p.shedSegments(limit - size)
	return chosen, true
}

func (p *Pool) remove(s *slab) {
	p.unlabel(s)
	s.close(!p.ended())
	p.slabs = slices.DeleteFunc(p.slabs, func(other *slab) bool { return other == s })
}

// slowToMap is a size from which a call would notice that its buffer has changed, since it must then wait for the agent.
const slowToMap = 256 << 20

// fit makes s, or a new slab if s is nil, hold size bytes for rank and not many more.
// The caller has its pages allocated.
func (p *Pool) fit(s *slab, rank uint32, size int64) (*slab, error) {
	if s == nil {
		var err error
		p.memfds++
		if s, err = newSlab(p.memfds, p.ledger.grant(forBuffers, 0)); err != nil {
			return nil, err
		}
		p.slabs = append(p.slabs, s)
	} else if s.size() >= size && (s.holds > 0 || s.size() <= size+size/16 || p.Growth.stays(s, rank, size)) {
		if !s.touched.failed() {
			return s, nil
		}
		size = s.size()
	} else if ample := Round(size + size/32); s.size() < size && s.size() > size-size/16 && size >= slowToMap && p.used()+ample-s.size() <= p.lasting() {
		size = ample // for a state that creeps up
	}
	numaNode := affinity.Anywhere
	if claim, here := p.claims[rank]; here {
		numaNode = claim.NumaNode
	}
	p.budget.wake()
	p.pages.makeWay()
	defer p.pages.makeWay()
	if err := s.resize(size, numaNode, p.freed); err != nil {
		if s.holds == 0 {
			p.remove(s)
		}
		return nil, err
	}
	p.Memos.shed()
	return s, nil
}

// Ready reports whether rank's next Take would get a buffer that has its pages, and whether the rank has one that is in use.
func (p *Pool) Ready(rank uint32, bytes int64) (ready, busy bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.slabs, func(s *slab) bool {
		return s.rank == rank && s.ready() && s.size() >= bytes && (s.pins == 0 || s.offer.Load() != nil)
	}), p.inUse(rank) > 0
}
