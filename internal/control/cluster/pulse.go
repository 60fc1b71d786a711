package cluster

import (
	"errors"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/timing"
)

var errSilent = errors.New("it fell silent")

// pulse times the words from the other end of a session. While they are on time, it never
// wakes. Then it counts its own glances, not the clock, so a process that was frozen or
// starved does not blame the other end.
type pulse struct {
	pace func() timing.Pace
	// overdue is called at each glance at a word that has not come, and with 0 when it has after all.
	overdue func(by time.Duration)
	stop    func(error)

	mu      sync.Mutex
	cancel  func()    // the next glance
	due     time.Time // zero if no word is expected
	glances int
	own     leeway // this connection may be worse than the others
	ended   bool
}

// expect says that a word should come within the given time. It reports false if one is expected already.
func (p *pulse) expect(within time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.due.IsZero() || p.ended {
		return false
	}
	p.due, p.cancel = time.Now().Add(within), tick.AfterFunc(within+timing.Glance, p.glance)
	return true
}

func (p *pulse) glance() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.due.IsZero() || time.Since(p.due) < timing.Glance {
		return // the word came as the timer fired
	}
	p.glances++
	by, pace := time.Duration(p.glances)*timing.Glance, p.pace()
	p.overdue(by)
	if pace.Leeway = max(pace.Leeway, p.own.get()); by >= pace.Patience() {
		p.stop(errSilent)
	}
	p.cancel = tick.AfterFunc(timing.Glance, p.glance)
}

// heard takes in a word, and returns whether it was expected, and if so how late it was.
func (p *pulse) heard() (expected bool, late time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.due.IsZero() {
		return false, 0
	}
	late = min(time.Since(p.due), time.Duration(p.glances+1)*timing.Glance)
	if p.glances > 0 {
		p.overdue(0)
	}
	p.cancel()
	if p.due, p.glances = (time.Time{}), 0; late < leastLate {
		return true, 0
	}
	p.own.raise(late * leewayFactor)
	return true, late
}

// end stops the timing for good.
func (p *pulse) end() {
	p.mu.Lock()
	p.ended = true
	p.mu.Unlock()
	p.heard()
}
