package tier

import "sync/atomic"

// use is what memory is granted for.
type use int

const (
	forBuffers use = iota // the ranks' snapshots and restores
	forCopies             // the pages of copies, which hold packed bytes
	forIdle               // pages that the next copy will get
	forPromise            // to copies that are on their way
	forWork               // chunks that are under way
	uses
)

// ledger is the one account of an agent's memory outside the Go heap. Only grants change it.
type ledger [uses]atomic.Int64

func (l *ledger) of(u use) int64 { return l[u].Load() }

// Grant is so many bytes of the ledger. Each buffer, segment, promise and piece of scratch has one, and whoever guards that guards its grant.
type Grant struct {
	ledger *ledger
	use    use
	bytes  int64
}

func (l *ledger) grant(u use, bytes int64) *Grant {
	g := &Grant{ledger: l, use: u}
	g.resize(bytes)
	return g
}

func (g *Grant) resize(bytes int64) {
	g.ledger[g.use].Add(bytes - g.bytes)
	g.bytes = bytes
}

// turn puts the same bytes to another use.
func (g *Grant) turn(u use) {
	g.ledger[g.use].Add(-g.bytes)
	g.use = u
	g.ledger[g.use].Add(g.bytes)
}

// Release ends the grant.
func (g *Grant) Release() { g.resize(0) }

func (p *Pool) buffered() int64 { return p.ledger.of(forBuffers) }

// committed is the memory that copies have, or are sure to get.
func (p *Pool) committed() int64 { return p.ledger.of(forCopies) + p.ledger.of(forPromise) }

// used counts idle pages and promises once, since the first are for keeping the second.
func (p *Pool) used() int64 {
	return p.buffered() + p.ledger.of(forCopies) + max(p.ledger.of(forPromise), p.ledger.of(forIdle))
}

// aside is the part of the cap that is not for buffers and copies.
func (p *Pool) aside() int64 {
	return min(p.capacity, p.lists+p.job.Aside()+max(0, p.ledger.of(forWork)-p.job.Work()))
}

// limit is the rest.
func (p *Pool) limit() int64 { return p.capacity - p.aside() }
