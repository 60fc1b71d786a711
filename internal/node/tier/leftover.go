package tier

import "math"

// Ranks that end free their memory, and need it again when they are launched. A diskless node could not give back the
// copies that it had put there. So it keeps to the least that its ranks have left it, and only a checkpoint call, with
// all of them alive, shows that they have come to need less. See journal/bugs/takes-dead-ranks-memory.md.

// note takes in a reading of the system's memory.
func (p *Pool) note(allocated int64, system Memory) {
	p.budget.note(allocated, system)
	p.noteLeftover()
}

// noteLeftover goes by the critical margin, so that the agent's own passing use of scratch takes nothing from the copies.
func (p *Pool) noteLeftover() {
	if b := &p.budget; p.job.Diskless && len(p.claims) > 0 && !b.alone() {
		b.leftover = min(b.leftover, max(p.used(), b.critical()))
	}
}

// AllCalled says that all of a run's ranks on this node are connected, and have just made the same checkpoint call.
func (p *Pool) AllCalled() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dropGuesses()
	if p.job.Diskless {
		p.measure()
		p.budget.leftover = math.MaxInt64
		p.noteLeftover()
	}
}

// lasting is the ceiling for memory that may be taken while the ranks are away.
func (p *Pool) lasting() int64 {
	if p.budget.forgone {
		return p.ceiling()
	}
	return min(p.ceiling(), p.budget.leftover)
}

// Leftover is the memory that ranks which have ended have left.
type Leftover struct{ pool *Pool }

// LeftoverOf returns that view of a pool.
func LeftoverOf(p *Pool) Leftover { return Leftover{p} }

// Forgo says whether copies may have it, since the ranks will not return.
func (l Leftover) Forgo(forgone bool) {
	l.pool.mu.Lock()
	defer l.pool.mu.Unlock()
	l.pool.budget.forgone = forgone
}

// Room returns the bytes that copies could then have in all.
func (l Leftover) Room() int64 {
	l.pool.mu.Lock()
	defer l.pool.mu.Unlock()
	if len(l.pool.claims) == 0 { // the last reading may be from before the ranks ended
		l.pool.measure()
	}
	return l.pool.ceiling()
}
