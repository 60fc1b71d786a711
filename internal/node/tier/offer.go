package tier

import "slices"

// Ticket is the way in which a rank can take a buffer without asking. Its
// methods are called with the pool's lock held, and never block.
type Ticket interface {
	// Withdraw ends the offer, unless the rank has taken it.
	Withdraw() bool
	// Taken says that the rank may be writing to the buffer.
	Taken() bool
}

// Offer pins the buffer that rank's next Take would get, if that has its pages, and passes it to show.
// The buffer keeps its shard until the rank takes it, and the pool withdraws it when it needs either.
// So an offer takes no room from anything.
func (p *Pool) Offer(rank uint32, bytes int64, ticket Ticket, show func(*Buffer)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	size := Round(bytes)
	var fit []*slab
	for _, s := range p.slabs {
		if s.rank == rank && s.pins == 0 && s.size() >= size && s.ready() {
			fit = append(fit, s)
		}
	}
	slices.SortStableFunc(fit, byWorth)
	for _, s := range fit {
		if !p.wastes(s, size) {
			s.offer.Store(&ticket)
			show(p.pin(s))
			return
		}
	}
}

// Withdraw ends the offer on ticket, unless the rank has taken it.
func (p *Pool) Withdraw(ticket Ticket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.slabs {
		if on := s.offer.Load(); on != nil && *on == ticket {
			p.withdraw(s)
		}
	}
}

// withdraw says whether s is now safe from a rank that does not ask.
func (p *Pool) withdraw(s *slab) bool {
	ticket := s.offer.Load()
	if ticket == nil {
		return true
	}
	if !(*ticket).Withdraw() {
		p.unlabel(s)
		return false
	}
	s.offer.Store(nil)
	s.pins--
	return true
}

// withdrawAll says whether that freed anything.
func (p *Pool) withdrawAll() (freed bool) {
	for _, s := range p.slabs {
		freed = s.offer.Load() != nil && p.withdraw(s) || freed
	}
	return freed
}

// overwritten says that bytes just read from s may not be those of its label.
func (s *slab) overwritten() bool {
	ticket := s.offer.Load()
	return ticket != nil && (*ticket).Taken()
}

// Redeem turns an offer that the rank has taken into a pin on an empty buffer.
func (b *Buffer) Redeem() {
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	b.pool.unlabel(b.slab)
	b.slab.offer.Store(nil)
	b.pool.noteTaken(b.slab, false)
}
