package tier

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/base/units"
)

const (
	// leanDepth is how many snapshots of a rank a lean pool holds while the disk catches
	// up. Below leanFloor bytes in all, it holds any number.
	leanDepth = 3
	leanFloor = 256 << 20

	// ownMargin is for the heap and scratch to grow, between two looks at a limit.
	ownMargin = 8 << 20

	// rankAppetite is the bytes a second at which a rank can touch new memory.
	rankAppetite = 2e9
	// mostAppetites is about what a node's memory bandwidth allows at once.
	mostAppetites = 32
)

// leanBytes is what a lean pool's buffers keep to, for ranks that protect state bytes.
func leanBytes(state int64) int64 { return sizing.Of(sizing.Job{State: state}).Buffers }

// Shortage is an ErrFull for which the system's limit is to blame, and not the cap.
type Shortage struct{ Memory }

func (s *Shortage) Unwrap() error { return ErrFull }
func (s *Shortage) Error() string {
	return fmt.Sprintf("%s has only %s of its %s left", s.Source, units.Size(max(0, s.Free)), units.Size(s.Limit))
}

// budget is what the pool knows of the memory that it shares with the ranks. The pool's lock guards it.
type budget struct {
	lean    bool
	read    func() Memory
	changed chan struct{} // wakes Watch

	ranksIn  map[string]bool // by Memory.Source: whether any rank has been under that limit
	system   Memory
	reach    int64 // the size at which the pool would leave the system nothing
	leftover int64 // the most that it may have, for the ranks to get back what they have had
	forgone  bool  // they will not return, so that does not hold
	measured time.Time
	short    bool // a Take has failed with a Shortage since Watch last looked
	ranks    int  // the most that have had claims; they allocate before they claim again

	calm    int64 // bytes taken since a rank last needed two buffers at once
	takenAt time.Time

	left      int64 // to the system, when a buffer was last taken
	reachThen int64
	squeezed  bool
}

// The pool leaves the system a margin that depends on how much it wants the memory. It takes
// buffers that only add speed, and those without which a checkpoint is skipped, down to the first
// two. Past the third it gives back even the newest checkpoint, which the disk has.
func (b *budget) optional() int64  { return b.reach - b.system.Limit/8 }
func (b *budget) necessary() int64 { return b.reach - b.margin() }
func (b *budget) critical() int64  { return b.reach - b.margin()*2/3 }

// margin is small under a limit that is known to be the agent's alone.
func (b *budget) margin() int64 {
	if b.alone() {
		return ownMargin + b.system.Limit/256
	}
	return sizing.Margin(b.system.Limit)
}

func (b *budget) alone() bool {
	shared, known := b.ranksIn[b.system.Source]
	return known && !shared
}

// NoteRank finds out which of the agent's limits a rank's process shares.
func (p *Pool) NoteRank(pid int) {
	shared := sharedLimits("/", pid)
	p.mu.Lock()
	defer p.mu.Unlock()
	for source, before := range p.budget.ranksIn {
		shared[source] = shared[source] || before
	}
	p.budget.ranksIn = shared
}

func (p *Pool) allocated() (n int64) {
	for _, s := range p.slabs {
		n += s.allocated()
	}
	return n + p.ledger.of(forCopies) + p.ledger.of(forIdle) + p.Memos.touched
}

func (p *Pool) measure() {
	if b := &p.budget; time.Since(b.measured) > measureLife {
		system := b.read()
		p.note(p.allocated(), system)
	}
}

func (b *budget) note(allocated int64, system Memory) {
	b.system, b.reach, b.measured = system, allocated+system.Free, time.Now()
}

func (b *budget) wake() {
	select {
	case b.changed <- struct{}{}:
	default:
	}
}

// ceiling is the cap for buffers that the pool needs. What it has already it may use.
func (p *Pool) ceiling() int64 { return min(p.limit(), max(p.used(), p.budget.necessary())) }

// affordable is the cap for buffers that the pool could do without.
func (p *Pool) affordable() int64 {
	return min(p.limit(), p.budget.leftover, max(p.used(), p.budget.optional()))
}

// target is what the buffers keep to while the pool has a choice.
func (p *Pool) target() int64 {
	if p.budget.lean {
		return min(p.affordable(), leanBytes(p.claimed()))
	}
	return p.affordable()
}

// affordsSecond reports whether a second set of buffers for so much state would leave the copies their room, even if nothing compresses.
func (p *Pool) affordsSecond(state int64) bool {
	return 2*state <= p.target() && (!p.job.Diskless || state+sizing.Of(p.job).Buffers <= p.affordable())
}

// whyFull explains why there is no room under ceiling, where the cap would allow limit.
func (p *Pool) whyFull(ceiling, limit int64) error {
	if ceiling >= limit {
		return ErrFull
	}
	system := p.budget.system
	system.Free -= max(0, max(0, p.budget.critical())-p.budget.leftover) // which is the ranks'
	return &Shortage{system}
}

// full is whyFull for a caller that waits, and so has Watch look out for more room.
func (p *Pool) full(ceiling, limit int64) error {
	if ceiling < limit {
		p.budget.short = true
		p.budget.wake()
	}
	return p.whyFull(ceiling, limit)
}

func (p *Pool) inUse(rank uint32) (n int) {
	for _, s := range p.slabs {
		if s.rank == rank && s.pins > 0 && s.offer.Load() == nil {
			n++
		}
	}
	return n
}

// noteTaken is called when s starts to take a new shard.
func (p *Pool) noteTaken(s *slab, staged bool) {
	b := &p.budget
	p.lastTaken++
	s.taken, s.staged, s.guessed = p.lastTaken, staged, false
	b.left, b.reachThen = b.reach-p.used(), b.reach
	if b.takenAt = time.Now(); p.inUse(s.rank) > 1 {
		b.calm = 0
	} else if p.isClaimed(s) {
		b.calm += s.size()
	}
}

// Watch gives memory back as the ranks take more, until ctx ends. When only
// buffers in use are left, it calls squeezed, with no lock held.
func (p *Pool) Watch(ctx context.Context, squeezed func(*Shortage)) {
	for {
		next, shortage := p.review()
		if shortage != nil {
			squeezed(shortage)
		}
		// Periods of few lengths, so that nodes with unlike room look in the same instant.
		period := next.Truncate(time.Second)
		if period == 0 {
			period = time.Second >> bits.Len64(uint64(time.Second/next))
		}
		select {
		case <-ctx.Done():
			return
		case <-tick.After(max(leastWatch, period)):
		case <-p.budget.changed:
			time.Sleep(leastWatch) // a node's ranks come together
		}
	}
}

// review returns when to look again: before the ranks could take half of what is left.
func (p *Pool) review() (next time.Duration, shortage *Shortage) {
	b := &p.budget
	p.mu.Lock()
	allocated, read := p.allocated(), b.read
	p.mu.Unlock()
	system := read()

	p.mu.Lock()
	// Pages that came or went during the read must not look like the ranks'.
	p.note(max(allocated, p.allocated()), system)
	p.noteSpare()
	p.Memos.shed()
	before, claimed, unused := p.used(), p.claimed(), time.Since(b.takenAt) > surplusLife
	if b.lean && (claimed > 0 && b.calm >= 2*claimed || unused) {
		p.shedSlabs(p.used()-p.buffered()+leanBytes(claimed), p.isSurplus)
	}
	if claimed == 0 && unused { // the cache is for the restore that may follow
		p.shedSegments(p.buffered() + p.committed() + p.Cache.bytes())
	}
	// A node may stay near its limit for good, so scratch goes only if it is much of what is left.
	if p.used() > b.optional() && 4*p.ledger.of(forWork) > b.reach-p.used() {
		p.Rooms.shedAll()
	}
	p.shedSegments(b.optional())
	p.shedSlabs(b.optional(), p.isSurplus)
	p.shedSlabs(b.critical(), func(*slab) bool { return true })
	used := p.used()
	if used > max(0, b.critical()) {
		shortage = &Shortage{system}
	}
	next = mostWatch
	if seconds := float64(b.reach-used-p.Memos.room) / 2 / rankAppetite / float64(min(max(1, b.ranks), mostAppetites)); (used+p.Memos.room > 0 || b.short) && seconds < next.Seconds() {
		next = max(leastWatch, time.Duration(seconds*float64(time.Second)))
	}
	squeezed := shortage != nil || used > max(0, b.optional()) && b.reach-used < b.left/2
	news := used < before || b.short || squeezed != b.squeezed
	b.short, b.squeezed = false, squeezed
	p.mu.Unlock()
	if news {
		p.freed()
	}
	return next, shortage
}

// Squeezed reports whether the buffers in use should be emptied by the fastest way. That takes time, so it is
// true before there is a Shortage: when memory is low, and the job has taken half of what the last snapshot left.
func (p *Pool) Squeezed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.budget.squeezed
}

// RanksGrow reports whether the job has taken half of what the last snapshot left, however much remains.
func (p *Pool) RanksGrow() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure()
	return p.budget.squeezed || p.budget.reach < p.budget.reachThen-p.budget.left/2
}

// isSurplus is false of the buffer that a rank took last, while the rank is here or may come back.
func (p *Pool) isSurplus(s *slab) bool {
	return !p.isClaimed(s) && (len(p.claims) > 0 && !s.staged || s.key == Key{}) ||
		slices.ContainsFunc(p.slabs, func(other *slab) bool {
			return other.rank == s.rank && cmp.Or(cmp.Compare(other.taken, s.taken), cmp.Compare(s.id, other.id)) > 0
		})
}

// shedSlabs closes idle buffers that may go, the least useful first, until the pool is within limit.
func (p *Pool) shedSlabs(limit int64, mayGo func(*slab) bool) {
	excess := p.used() - limit
	if excess <= 0 {
		return
	}
	for _, s := range slices.SortedStableFunc(slices.Values(p.slabs), byWorth) {
		if excess <= 0 || !mayGo(s) || !p.withdraw(s) || s.pins > 0 {
			continue
		}
		excess -= s.size()
		if s.holds == 0 {
			p.remove(s)
		} else {
			s.touched.abandon() // its rank lets go when the allocation has ended
		}
	}
}
