package tasks

import (
	"cmp"
	"math"
	"time"
)

const (
	// A store starts with this many slots, or with so many on each stripe if it has several.
	firstSlots, FirstStripeSlots = 9, 3
	// A higher rung must be this much better to be preferred.
	slotGain = 1.05
	// A new stream seems fast while it fills its buffers, and Linux lets those of a socket's two
	// ends grow to 10 MB. So each stream must move several times that before its rung is judged.
	slotSample = 64 << 20
	// The samples between two looks at a neighbouring rung double while the looks find nothing.
	leastRest, mostRest = 2, 16
)

// slots finds how many streams each stripe of the store likes. They are counted by
// stripe because a crowded one slows down, and so would collect all the slots.
//
// It keeps a running mean of the throughput on each rung of a ladder, and stays on the best
// between looks at its neighbours. Saves come and go on the same network, so only every
// second stripe takes the look, and is measured against the others at the same moment.
type slots struct {
	stripes []stripe
	fixed   int // in all; 0 to measure

	rates       []float64 // by rung; 0 until it is tried
	rung, best  int
	rest, until int // samples between looks, and until the next
	looks       int

	stepped time.Time
	// Of the time in which the slots have been full, for one stripe of each kind:
	trial, control float64
	elapsed        time.Duration
}

type stripe struct {
	tasks, readers int   // slots in use
	fresh          int64 // bytes reported since the last step
}

func newSlots(stripes, fixed int) *slots {
	s := &slots{stripes: make([]stripe, max(1, stripes)), fixed: fixed, rest: leastRest}
	for slotsOn(s.best) < FirstStripeSlots || len(s.stripes) == 1 && slotsOn(s.best) < firstSlots {
		s.best++
	}
	s.climb(s.best)
	return s
}

// slotsOn is the ladder: 1, 2, 3, 4, and then half as many again.
func slotsOn(rung int) int { return max(rung+1, int(4*math.Pow(1.5, float64(rung-3)))) }

func (s *slots) climb(rung int) {
	for s.rung = rung; len(s.rates) < rung+2; {
		s.rates = append(s.rates, 0)
	}
}

// stripeOf names the stripe of the bundle at a position in its record. The store deals them out in turn.
func (s *slots) stripeOf(position int) int { return position % len(s.stripes) }

func onTrial(stripe int) bool { return stripe%2 == 0 }

func (s *slots) limit(stripe int) int {
	switch {
	case s.fixed > 0:
		return (s.fixed-1)/len(s.stripes) + 1
	case onTrial(stripe):
		return slotsOn(s.rung)
	}
	return slotsOn(s.best)
}

// total returns the number of slots in all.
func (s *slots) total() (sum int) {
	for i := range s.stripes {
		sum += s.limit(i)
	}
	return cmp.Or(s.fixed, sum)
}

// step takes in what has moved since the last step.
func (s *slots) step(now time.Time, window time.Duration) {
	var trial, control struct{ bytes, stripes float64 }
	for i := range s.stripes {
		st, limit, kind := &s.stripes[i], s.limit(i), &control
		if onTrial(i) {
			kind = &trial
		}
		if busy := st.tasks + st.readers; 4*busy > 3*limit && busy <= limit {
			kind.bytes, kind.stripes = kind.bytes+float64(st.fresh), kind.stripes+1
		}
		st.fresh = 0
	}
	if trial.stripes > 0 && (control.stripes > 0 || len(s.stripes) == 1) && !s.stepped.IsZero() {
		s.trial += trial.bytes / trial.stripes
		s.control += control.bytes / max(1, control.stripes)
		s.elapsed += now.Sub(s.stepped)
	}
	s.stepped = now
	if s.fixed > 0 || s.elapsed < window || s.trial < float64(slotsOn(s.rung)*slotSample) {
		return
	}
	s.judge(s.trial / cmp.Or(s.control, s.elapsed.Seconds()))
	s.trial, s.control, s.elapsed = 0, 0, 0
}

// judge takes in a sample of the rung, and picks the next.
func (s *slots) judge(rate float64) {
	s.rates[s.rung] = cmp.Or(s.rates[s.rung], rate)*0.6 + rate*0.4
	if above := s.best + 1; s.rates[above] > s.rates[s.best]*slotGain {
		s.prefer(above)
	} else if below := max(0, s.best-1); s.rates[below] > s.rates[s.best]*math.Sqrt(slotGain) {
		s.prefer(below)
	}
	s.climb(s.best)
	// A higher rung that does no harm stays on trial, for its gain may show only while a save slows the nodes.
	if s.until--; s.rates[s.best+1] == 0 || len(s.stripes) > 1 && s.rates[s.best+1]*slotGain > s.rates[s.best] {
		s.climb(s.best + 1)
	} else if s.until < 0 {
		s.looks, s.until, s.rest = s.looks+1, s.rest, min(2*s.rest, mostRest)
		s.climb(max(0, s.best+1-2*(s.looks%2)))
	}
}

func (s *slots) prefer(rung int) {
	if len(s.stripes) > 1 {
		// Rates are relative to the stripes that stay on the best rung, which now move too.
		scale := s.rates[s.best] / s.rates[rung]
		for i := range s.rates {
			s.rates[i] *= scale
		}
	}
	s.best, s.rest, s.until = rung, leastRest, leastRest
}
