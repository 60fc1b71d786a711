package coordinator

import (
	"cmp"
	"math"
	"time"

	"halyard.example/kedge/internal/pb"
)

const (
	// Slots are tried on a ladder that starts at fewestSlots and rises by half each rung.
	fewestSlots = 4
	firstRung   = 2
	// A higher rung must be this much better to be preferred.
	slotGain = 1.02
	// A new stream seems fast while it fills its buffers, so each must move this much before it is judged.
	slotSample = 8 << 20
	// probeEvery samples, one is taken on a neighbouring rung.
	probeEvery = 3
)

// slots finds how many streams the store likes. It keeps a running mean of the
// throughput on each rung, since one sample says little while saves come and go
// on the same network, and stays on the best rung between looks at its neighbours.
type slots struct {
	limit int
	fixed bool

	rates   []float64 // by rung; 0 until it is tried
	rung    int
	best    int
	samples int

	fresh   int64 // bytes reported since the last step
	stepped time.Time
	// Of the time in which about limit streams have run:
	bytes   int64
	elapsed time.Duration
}

func newSlots(fixed int) *slots {
	s := &slots{limit: fixed, fixed: fixed > 0, best: firstRung}
	if !s.fixed {
		s.climb(firstRung)
	}
	return s
}

func (s *slots) climb(rung int) {
	s.rung, s.limit = rung, int(fewestSlots*math.Pow(1.5, float64(rung)))
	for len(s.rates) < rung+2 {
		s.rates = append(s.rates, 0)
	}
}

func (s *slots) count(before, after *pb.Usage) {
	s.fresh += max(0, after.GetStoreRead()-before.GetStoreRead()) + max(0, after.GetStoreWritten()-before.GetStoreWritten())
}

// step takes in how many streams have run since the last step.
func (s *slots) step(now time.Time, busy int, window time.Duration) {
	if 4*busy >= 3*s.limit && busy <= s.limit && !s.stepped.IsZero() {
		s.bytes, s.elapsed = s.bytes+s.fresh, s.elapsed+now.Sub(s.stepped)
	}
	s.fresh, s.stepped = 0, now
	if s.fixed || s.elapsed < window || s.bytes < int64(s.limit)*slotSample {
		return
	}
	rate := float64(s.bytes) / s.elapsed.Seconds()
	s.rates[s.rung] = cmp.Or(s.rates[s.rung], rate)*0.7 + rate*0.3
	s.bytes, s.elapsed = 0, 0
	s.samples++
	if above := s.best + 1; s.rates[above] > s.rates[s.best]*slotGain {
		s.best = above
	} else if below := max(0, s.best-1); s.rates[below] > s.rates[s.best] {
		s.best = below
	}
	switch probe := s.samples%probeEvery == 0; {
	case s.rates[s.best+1] == 0, probe && s.samples/probeEvery%3 != 0:
		s.climb(s.best + 1) // more often than down: too few streams cost more than a few too many
	case probe:
		s.climb(max(0, s.best-1))
	default:
		s.climb(s.best)
	}
}
