package tasks

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	firstSlots = 9
	// A higher rung must be this much better to be preferred.
	slotGain = 1.05
	// A look at another rung is cut short if it gets less than this share of the best one's rate.
	harmBelow = 0.85
	// A new stream seems fast while it fills its buffers, and Linux lets those of a socket's two
	// ends grow to 10 MB. So each stream must move several times that before its rung is judged.
	slotSample = 64 << 20
	// Shorter streams are judged by how long they took, once one has ended for each slot, and at least so many.
	leastStreams = 16
	// The samples between two looks at a neighbouring rung double while the looks find nothing.
	leastRest, mostRest = 2, 16
)

// slots finds how many streams the store likes. It keeps a running mean of the throughput
// on each rung of a ladder, and stays on the best between looks at its neighbours.
type slots struct {
	fixed  int // 0 to measure
	busy   int
	checks int            // those of them that yield; they only read, so no rung is judged beside them
	busyAt map[uint64]int // by gateway

	rates       []float64 // by rung; 0 until it is tried
	rung, best  int
	climbed     time.Time
	rest, until int // samples between looks, and until the next
	looks       int

	stepped time.Time
	fresh   int64 // bytes reported since then
	// Both count only while the slots are full. The first to be complete is judged.
	flow, ended sample
}

type sample struct {
	bytes   int64
	time    time.Duration
	streams int
}

func (s sample) rate() float64 { return float64(s.bytes) / max(s.time, time.Millisecond).Seconds() }

func newSlots(fixed int) *slots {
	s := &slots{fixed: fixed, rest: leastRest, busyAt: map[uint64]int{}}
	s.beginAt(firstSlots)
	return s
}

func (s *slots) judged() bool {
	return slices.ContainsFunc(s.rates, func(rate float64) bool { return rate > 0 })
}

// beginAt moves to the lowest rung with so many slots, unless a rung has been judged.
func (s *slots) beginAt(slots int) {
	if s.judged() {
		return
	}
	for s.best = 0; slotsOn(s.best) < slots; {
		s.best++
	}
	s.climb(s.best)
}

// use counts a stream in or out.
func (s *slots) use(gateway uint64, change int) {
	s.busy += change
	s.busyAt[gateway] += change
}

// slotsOn is the ladder: 1, 2, 3, 4, and then half as many again.
func slotsOn(rung int) int { return max(rung+1, int(4*math.Pow(1.5, float64(rung-3)))) }

func (s *slots) climb(rung int) {
	for s.rung = rung; len(s.rates) < rung+3; {
		s.rates = append(s.rates, 0)
	}
}

func (s *slots) limit() int { return cmp.Or(s.fixed, slotsOn(s.rung)) }

func (s *slots) fewest() int {
	rung := s.best
	for rung > 0 && s.rates[rung-1] > 0 && s.rates[rung-1]*slotGain >= s.rates[s.best] {
		rung--
	}
	return cmp.Or(s.fixed, slotsOn(rung))
}

func (s *slots) measuring() bool {
	return s.fixed == 0 && s.checks == 0 && 4*s.busy > 3*s.limit() && s.busy <= s.limit()
}

// step takes in what has moved since the last step.
func (s *slots) step(now time.Time, window time.Duration) {
	if s.measuring() && !s.stepped.IsZero() {
		s.flow.bytes, s.flow.time = s.flow.bytes+s.fresh, s.flow.time+now.Sub(s.stepped)
	}
	s.stepped, s.fresh = now, 0
	// Buffers only flatter a rung, so a look that does harm needs no whole sample.
	harmful := s.rung != s.best && s.flow.rate() < harmBelow*s.rates[s.best]
	if s.flow.time >= window && (harmful || s.flow.bytes >= int64(s.limit())*slotSample) {
		s.judge(s.flow.rate(), now)
	}
}

// finish takes in a stream that has ended well, and still has its slot. Small ones spend most of their time
// waiting for answers, so the store needs many. They end in bunches, which their own times do not show.
func (s *slots) finish(began, now time.Time, bytes int64) {
	if !s.measuring() || began.Before(s.climbed) || bytes <= 0 || bytes >= slotSample {
		return
	}
	s.ended = sample{s.ended.bytes + bytes, s.ended.time + now.Sub(began), s.ended.streams + 1}
	if s.ended.streams >= max(leastStreams, s.limit()) {
		s.judge(float64(s.limit())*s.ended.rate(), now)
	}
}

// judge takes in a sample of the rung, and picks the next.
func (s *slots) judge(rate float64, now time.Time) {
	s.flow, s.ended = sample{}, sample{}
	s.rates[s.rung] = cmp.Or(s.rates[s.rung], rate)*0.6 + rate*0.4
	if above := s.best + 1; s.rates[above] > s.rates[s.best]*slotGain {
		s.prefer(above)
	} else if below := max(0, s.best-1); s.rates[below] > s.rates[s.best]*math.Sqrt(slotGain) {
		s.prefer(below)
	}
	next := s.best
	if s.until--; s.rates[s.best+1] == 0 {
		next++
	} else if overrun := s.rates[s.best+1]*slotGain < s.rates[s.best]; overrun && s.best > 0 && s.rates[s.best-1] == 0 {
		next-- // the knee may be lower still
	} else if s.until < 0 {
		s.looks, s.until, s.rest = s.looks+1, s.rest, min(2*s.rest, mostRest)
		next = max(0, s.best+1-2*(s.looks%2))
	}
	if next != s.rung {
		s.climb(next)
		s.climbed = now
	}
}

func (s *slots) prefer(rung int) { s.best, s.rest, s.until = rung, leastRest, leastRest }
