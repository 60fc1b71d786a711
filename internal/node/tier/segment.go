package tier

import (
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/rlimit"
)

// A copy grows by about a segmentShare of its state at a time, so that what it has yet to fill is small beside it.
const (
	leastSegment, mostSegment = 2 * hugePage, 16 * hugePage
	segmentShare              = 64
	// A huge copy has larger segments than that, and no more than mostSegments. Each takes two of a process's 65,530 mappings.
	mostSegments = 1024
)

func roundHuge(bytes int64) int64 { return (bytes + hugePage - 1) / hugePage * hugePage }

func segmentBytes(state int64) int64 {
	return roundHuge(max(leastSegment, min(state/segmentShare, mostSegment), state/mostSegments))
}

// segment is private memory that holds chunks end to end. New pages are dear, so it serves one copy after another.
type segment struct {
	data  []byte
	unmap func()
	huge  bool
	pages *Grant // the bytes, from its start, that have theirs
}

func (p *Pool) newSegment(state int64, u use) (*segment, error) {
	size := segmentBytes(state)
	if err := rlimit.CheckMapping(size); err != nil {
		return nil, err
	}
	data, unmap, err := mapAligned(-1, size)
	if err != nil {
		return nil, err
	}
	huge := state >= mostSegment // a smaller copy would waste much of itself on whole huge pages
	if huge {
		_ = unix.Madvise(data, unix.MADV_HUGEPAGE) // only a hint
	}
	return &segment{data, unmap, huge, p.ledger.grant(u, 0)}, nil
}

// cut gives up the pages after so many bytes. It splits no huge page, since that would stay split.
func (s *segment) cut(bytes int64) {
	from := Round(bytes)
	if s.huge {
		from = roundHuge(bytes)
	}
	if bytes < s.pages.bytes {
		_ = unix.Madvise(s.data[from:], unix.MADV_DONTNEED)
		s.pages.resize(bytes)
	}
}

func (s *segment) close() {
	s.unmap()
	s.pages.Release()
}

// takeSegment returns the idle segment that was added last, or a new one for a copy of so much state.
func (p *Pool) takeSegment(state int64) (*segment, error) {
	if p.used()+segmentBytes(state) > p.Cache.ceiling() {
		p.Cache.findIdle()
	}
	last := len(p.idle) - 1
	if last < 0 {
		p.budget.wake()
		return p.newSegment(state, forCopies)
	}
	s := p.idle[last]
	p.idle = p.idle[:last]
	s.pages.turn(forCopies)
	return s, nil
}

func (p *Pool) addIdle(s *segment) {
	s.pages.turn(forIdle)
	p.idle = append(p.idle, s)
}

// shedSegments gives up idle pages that are not promised, until the pool is within limit.
func (p *Pool) shedSegments(limit int64) {
	p.shedIdle(min(p.used()-limit, p.ledger.of(forIdle)-p.ledger.of(forPromise)))
}

func (p *Pool) shedIdle(bytes int64) {
	for bytes > 0 && p.Cache.findIdle() {
		s := p.idle[0]
		if bytes < s.pages.bytes {
			s.cut(s.pages.bytes - bytes)
			return
		}
		bytes -= s.pages.bytes
		s.close()
		p.idle = p.idle[1:]
	}
}

// Stock has pages ready for so many bytes of copies, if the cap is far off. Otherwise the first saves would wait for them.
func (p *Pool) Stock(bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure()
	state := p.claimed()
	size := segmentBytes(state)
	lacking := func() int64 { return min(bytes+p.buffered(), p.affordable()/2) - p.used() }
	stock := func() error {
		p.mu.Lock()
		defer p.mu.Unlock()
		if lacking()-p.stocking < size {
			return nil
		}
		p.stocking += size
		p.mu.Unlock()
		s, err := p.newSegment(state, forIdle)
		for at := int64(0); err == nil && at < size; at += Block {
			s.data[at] = 0
		}
		p.mu.Lock()
		if p.stocking -= size; err == nil {
			s.pages.resize(size)
			p.addIdle(s)
			p.shedSegments(p.used() + lacking())
			p.budget.wake()
		}
		return err
	}
	p.pages.repeat((lacking()-p.stocking)/size, stock)
}
