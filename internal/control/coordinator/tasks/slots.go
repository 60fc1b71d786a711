package tasks

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	firstSlots = 9
	// A higher rung must be this much better to count as a gain.
	slotGain = 1.05
	// It does no harm if it gets this share of the best one's rate.
	harmless = 0.98
	// A rung is judged once each slot has moved so many bytes. Streams of that length can wait while there are too many.
	longStream = 16 << 20
	// Shorter streams are judged by how long they took, once one has ended for each slot, and at least so many.
	leastStreams = 16
	// The samples between two looks at a neighbouring rung double while the looks find nothing.
	leastRest, mostRest = 2, 16
	// They are also more by so many times the share of the rate that the last look has cost.
	restForLoss = 4
	// A rung that has gained this much over the one below needs no look at that.
	steepGain = 1.25
	// A new stream seems slow until it has begun, and then fast while it fills its buffers. One that must wait still empties them.
	settleUp, settleDown = time.Second / 2, 5 * time.Second / 2
)

// slots finds how many streams the store likes. It stays on the best rung of a ladder, between looks at its neighbours.
//
// A look is compared only with the samples just before and after it, so that a bad moment is soon forgotten. Whatever else
// slows the nodes matters only while the store has room. So a higher rung has to beat one of the two, and a lower one both.
type slots struct {
	fixed  int // 0 to measure
	busy   int
	long   int            // of those streams
	mixed  bool           // checks use the store too, so no rung is judged
	busyAt map[uint64]int // by gateway

	rates       []float64 // the last sample of each rung; 0 until it is tried
	rung, best  int
	sampled     int // the rung of the last sample
	climbed     time.Time
	rest, until int  // samples between looks, and until the next
	downward    bool // the next

	stepped, beaten time.Time
	settled         time.Time     // from when the flow counts
	unfit           time.Duration // since the last heartbeat: while nothing could be measured
	fresh           int64         // bytes reported since then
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
func (s *slots) use(gateway uint64, weight int64, change int) {
	if weight >= longStream {
		s.long += change
	}
	s.busy += change
	s.busyAt[gateway] += change
}

// slotsOn is the ladder: 1, 2, 3, 4, and then half as many again.
func slotsOn(rung int) int { return max(rung+1, int(4*math.Pow(1.5, float64(rung-3)))) }

func (s *slots) climb(rung int) {
	for s.rung = rung; len(s.rates) < rung+2; {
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

// measuring allows for a few streams too many, since each gateway gets its share at once.
func (s *slots) measuring() bool {
	return s.fixed == 0 && !s.mixed && 4*s.busy > 3*s.limit() && 8*s.busy <= 9*s.limit()
}

// step takes in the time since the last step. Progress is reported at heartbeats, so a sample has whole ones, and lasts a window or more.
func (s *slots) step(now time.Time, beaten bool, window time.Duration) {
	s.beaten = cmp.Or(s.beaten, now)
	if !s.measuring() {
		s.unfit += now.Sub(cmp.Or(s.stepped, now))
	}
	if s.stepped = now; !beaten {
		return
	}
	if since := now.Sub(s.beaten); s.unfit >= since/4 {
		s.settled = now.Add(settleUp)
	} else if !s.beaten.Before(s.settled) {
		s.flow.bytes, s.flow.time = s.flow.bytes+s.fresh, s.flow.time+since
	}
	s.beaten, s.fresh, s.unfit = now, 0, 0
	// Buffers only flatter a rung, so a look that does harm needs no whole sample.
	harmful := s.rung != s.best && s.flow.rate()*slotGain < s.rates[s.best]
	if s.flow.time >= window && (harmful || s.flow.bytes >= int64(s.limit())*longStream) {
		s.judge(s.flow.rate(), now)
	}
}

// finish takes in a stream that has ended well, and still has its slot. Small ones spend most of their time
// waiting for answers, so the store needs many. They end in bunches, which their own times do not show.
// Beside many long ones they are not judged, since they would give another figure than the flow does for the same rung.
func (s *slots) finish(began, now time.Time, bytes int64) {
	if !s.measuring() || 4*s.long > s.busy || began.Before(s.climbed) || bytes <= 0 || bytes >= longStream {
		return
	}
	s.ended = sample{s.ended.bytes + bytes, s.ended.time + now.Sub(began), s.ended.streams + 1}
	if s.ended.streams >= max(leastStreams, s.limit()) {
		s.judge(float64(s.limit())*s.ended.rate(), now)
	}
}

// judge takes in a sample of the rung, and picks the next.
func (s *slots) judge(rate float64, now time.Time) {
	var next int
	switch {
	case s.rung != s.best:
		next = s.afterLook(rate)
	case !s.judged():
		next = s.best + 1
	case s.sampled != s.best:
		next = s.weigh(s.sampled, s.rates[s.best], rate)
	default:
		next = s.nextLook()
	}
	s.rates[s.rung], s.sampled, s.flow, s.ended = rate, s.rung, sample{}, sample{}
	if next > s.rung {
		s.climbed, s.settled = now, now.Add(settleUp)
	} else if next < s.rung {
		s.climbed, s.settled = now, now.Add(settleDown)
	}
	s.climb(next)
}

// afterLook goes straight on where the way is plain, and otherwise back to the best rung.
func (s *slots) afterLook(rate float64) (next int) {
	before := s.rates[s.best]
	untried := s.best > 0 && s.rates[s.best-1] == 0
	switch up := s.rung > s.best; {
	case up && rate > before*slotGain:
		return s.prefer(s.rung) + 1
	case up && untried && rate*slotGain < before:
		return s.best - 1 // the knee may be lower still
	case !up && untried && rate > before*slotGain && before > s.rates[s.best+1]*slotGain:
		return max(0, s.prefer(s.rung)-1)
	}
	return s.best
}

// weigh compares the look at a rung with the best one's rates before and after it.
func (s *slots) weigh(rung int, before, after float64) (next int) {
	rate, up := s.rates[rung], rung > s.best
	switch {
	case up && rate > after*slotGain:
		s.prefer(rung)
		s.until = 0
		return rung
	case up && rate > max(before, after)*harmless && s.gains(slotGain, after):
		return s.prefer(rung) // the fewest streams that fill the store leave no margin
	case !up && rate > max(before, after)*math.Sqrt(slotGain):
		return max(0, s.prefer(rung)-1)
	}
	loss := max(0, 1-rate/max(1, min(before, after)))
	if s.until = int(float64(s.rest) * (1 + restForLoss*loss)); s.rest == leastRest {
		s.until = 0 // one look may have met a bad moment
	}
	s.downward, s.rest = up, min(2*s.rest, mostRest)
	return s.best
}

func (s *slots) nextLook() int {
	if s.until--; s.until >= 0 {
		return s.best
	} else if s.downward && s.best > 0 && !s.gains(steepGain, s.rates[s.best]) {
		return s.best - 1
	}
	return s.best + 1
}

// gains reports whether rate is known to be so many times that of the rung below the best.
func (s *slots) gains(times, rate float64) bool {
	return s.best > 0 && s.rates[s.best-1] > 0 && s.rates[s.best-1]*times < rate
}

func (s *slots) prefer(rung int) int {
	s.downward = rung < s.best
	s.best, s.rest, s.until = rung, leastRest, leastRest
	return rung
}
