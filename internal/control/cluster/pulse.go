package cluster

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// silentBeats heartbeats without a word, and the leeway, end a session.
const silentBeats = 6

var errSilent = errors.New("it fell silent")

// timing returns the time between heartbeats, and the cluster's leeway.
type timing func() (pace, leeway time.Duration)

// pulse times one end of a session. It counts its own beats, not the clock, so a
// process that was frozen or starved does not blame the other end.
type pulse struct {
	timing timing
	missed atomic.Int32
	beats  chan struct{} // time to say something
	last   time.Time     // of the last word
	own    leeway        // this connection may be worse than the others
}

// startPulse beats until ctx ends, and calls stop if the other end falls silent.
func startPulse(ctx context.Context, stop context.CancelCauseFunc, timing timing) *pulse {
	p := &pulse{timing: timing, beats: make(chan struct{}, 1), last: time.Now()}
	// A timer, not a goroutine: the garbage collector scans every stack of a leader's thousands.
	var beat func()
	beat = func() {
		if ctx.Err() != nil {
			return
		}
		pace, leeway := timing()
		if over := p.missed.Add(1) - silentBeats; over > 0 && time.Duration(over)*pace > max(leeway, p.own.get()) {
			stop(errSilent)
		}
		signal(p.beats)
		time.AfterFunc(pace, beat)
	}
	pace, _ := timing()
	time.AfterFunc(pace, beat)
	return p
}

// heard takes in a word from the other end, and returns how late it was.
func (p *pulse) heard() time.Duration {
	pace, _ := p.timing()
	missed, now := p.missed.Swap(0), time.Now()
	late := min(now.Sub(p.last), time.Duration(missed+1)*pace) - pace
	if p.last = now; late < leastLate {
		return 0
	}
	p.own.raise(late * leewayFactor)
	return late
}
