package tick

import (
	"math"
	"time"
)

const (
	// memory is how many seconds of messages count. It outlasts the queues of a save.
	memory = 64
	// wander is how fast a clock that is left alone may stray.
	wander = 5e-6
	// nearest is less than any round trip.
	nearest = 1e-6
	// mostDrift is ten times that of a poor crystal.
	mostDrift = 1e-3
	// Unless it is proven wrong, the drift changes only for messages that are more than leverage seconds apart.
	leverage = 3.5
)

// Follower keeps a Clock with one leader's. No message arrives before it is sent, so each one bounds the
// leader's clock from one side. The clock is the line that keeps furthest from all the bounds. The
// quickest messages each way decide that, and any number of slow ones change nothing.
// A Follower is not safe for concurrent use.
type Follower struct {
	clock   *Clock
	origin  line     // with no drift; bounds are relative to it, which lets floats hold them
	seconds []bounds // the oldest first
}

// bounds are the closest of one second.
type bounds struct{ low, high bound }

// bound is on how far the leader's clock was ahead of the origin. All are in seconds.
type bound struct{ at, ahead float64 }

// Follow starts to follow a new leader.
func (c *Clock) Follow() *Follower {
	now := time.Now()
	return &Follower{clock: c, origin: line{at: now, reads: c.At(now)}}
}

// Heard takes in a message that the leader sent at one time of its clock, and that arrived here at another.
func (f *Follower) Heard(sent int64, arrived time.Time) {
	if b, second := f.bound(arrived, sent); b.ahead > second.low.ahead {
		second.low = b
	}
}

// Told takes in a message that was sent from here, and that arrived at the leader at a time of its clock.
func (f *Follower) Told(sent time.Time, arrived int64) {
	if b, second := f.bound(sent, arrived); b.ahead < second.high.ahead {
		second.high = b
	}
}

func (f *Follower) bound(here time.Time, there int64) (bound, *bounds) {
	b := bound{here.Sub(f.origin.at).Seconds(), time.Duration(there - f.origin.read(here)).Seconds()}
	if n := len(f.seconds); n == 0 || b.at-min(f.seconds[n-1].low.at, f.seconds[n-1].high.at) > 0.75 {
		f.seconds = append(f.seconds[max(0, n-memory+1):], bounds{bound{b.at, math.Inf(-1)}, bound{b.at, math.Inf(1)}})
	}
	return b, &f.seconds[len(f.seconds)-1]
}

// Adjust sets the clock by what has been taken in. If that is vaguer than what the clock
// was last set by, as with a new leader that is busy, it only moves the clock within the bounds.
func (f *Follower) Adjust(now time.Time) {
	old, at := f.clock.line.Load(), now.Sub(f.origin.at).Seconds()
	next := line{at: now, reads: old.read(now), doubt: math.Inf(1)}
	if old != nil {
		next.drift, next.doubt = old.drift, old.doubt+wander*now.Sub(old.at).Seconds()
	}
	// Bounds cross if either clock has jumped or changed its rate. The newer ones are then right.
	for ; len(f.seconds) > 0; f.seconds = f.seconds[(len(f.seconds)+1)/2:] {
		drift := f.drift(next.drift)
		low, high := f.closest(drift)
		least, most := low.by(at, drift), high.by(at, drift)
		if least > most {
			continue
		}
		ahead := time.Duration(next.reads - f.origin.read(now)).Seconds()
		low, high = f.closest(next.drift)
		move := min(max(ahead, low.by(at, next.drift)), high.by(at, next.drift)) - ahead
		if next.doubt += math.Abs(move); (most-least)/2 < next.doubt {
			move, next.drift, next.doubt = (least+most)/2-ahead, drift, (most-least)/2
		}
		next.reads += int64(move * 1e9)
		f.clock.line.Store(&next)
		return
	}
}

// by returns what the bound comes to at another time.
func (b bound) by(at, drift float64) float64 { return b.ahead + drift*(at-b.at) }

// drift returns the slope that leaves the widest gap between the bounds. The width is concave
// in it, and grows with it for as long as the closest low bound is later than the closest high one.
func (f *Follower) drift(former float64) float64 {
	least, most := -mostDrift, mostDrift
	for most-least > 1e-8 {
		drift := (least + most) / 2
		low, high := f.closest(drift)
		inertia := math.Copysign(leverage, drift-former)
		if low.by(0, drift)+nearest > high.by(0, drift) {
			inertia /= 2 * leverage
		}
		if low.at-high.at > inertia {
			least = drift
		} else {
			most = drift
		}
	}
	return (least + most) / 2
}

// closest returns the bounds that hem in a line of the given slope.
func (f *Follower) closest(drift float64) (low, high bound) {
	low, high = f.seconds[0].low, f.seconds[0].high
	for _, s := range f.seconds[1:] {
		if s.low.by(0, drift) > low.by(0, drift) {
			low = s.low
		}
		if s.high.by(0, drift) < high.by(0, drift) {
			high = s.high
		}
	}
	return low, high
}
