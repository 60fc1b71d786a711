package tick

import (
	"math"
	"sync/atomic"
	"time"
)

// justPast is how near a beat may be and yet count as the last one. A clock is corrected
// right at a beat, by a few microseconds, and must not bring the same beat twice.
const justPast = 50 * time.Microsecond

// Clock reads the job's time, in nanoseconds. The zero Clock reads the wall clock. Once it is reset or
// follows a leader, it runs on the monotonic clock. Between leaders, and as the leader's own, it runs on as it was.
type Clock struct{ line atomic.Pointer[line] }

// line is the job's time as a function of this machine's.
type line struct {
	at    time.Time
	reads int64
	drift float64 // what the job's clock gains in a unit of time
	doubt float64 // how far off it may have been then, in seconds
}

func (l *line) read(t time.Time) int64 {
	if l == nil {
		return t.UnixNano()
	}
	since := t.Sub(l.at)
	return l.reads + int64(since) + int64(l.drift*float64(since))
}

// Reset sets the clock that far ahead of the wall clock.
func (c *Clock) Reset(ahead time.Duration) {
	now := time.Now()
	c.line.Store(&line{at: now, reads: now.Add(ahead).UnixNano(), doubt: math.Inf(1)})
}

// At returns the job's time at a moment that time.Now gave.
func (c *Clock) At(t time.Time) int64 { return c.line.Load().read(t) }

// Until returns the time to the next beat of the period. A period under a second is rounded to a whole
// fraction of one, so that each of the leader's heartbeats falls on a beat of every shorter period.
func (c *Clock) Until(period time.Duration) time.Duration { return c.until(time.Now(), period) }

func (c *Clock) until(now time.Time, period time.Duration) time.Duration {
	l := c.line.Load()
	bar, beats := max(period, time.Second), max(1, (time.Second+period/2)/period)
	past := (time.Duration(l.read(now)) + justPast) % bar
	wait := ((past*beats/bar+1)*bar+beats-1)/beats - past + justPast
	if l != nil {
		wait -= time.Duration(l.drift * float64(wait))
	}
	return wait
}

// After is time.After for the next beat of the period.
func (c *Clock) After(period time.Duration) <-chan time.Time {
	a, now := kernel.Load(), time.Now()
	if a == nil {
		return time.After(c.until(now, period))
	}
	beat := make(chan time.Time, 1)
	a.set(now.Add(c.until(now, period)), func() { beat <- time.Now() })
	return beat
}
