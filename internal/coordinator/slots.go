package coordinator

import (
	"time"

	"halyard.example/kedge/internal/pb"
)

const (
	firstSlots  = 8
	fewestSlots = 4
	// A change in throughput smaller than this share is taken for noise.
	slotGain = 0.05
	// A new stream seems fast while it fills its buffers, so each must move this much before it is judged.
	slotSample = 8 << 20
)

// slots finds how many streams the store likes, by climbing: it goes on in the
// same direction while throughput rises, and turns round when it does not.
type slots struct {
	limit int
	fixed bool

	growing bool
	rate    float64 // at the last limit
	fresh   int64   // bytes reported since the last step
	stepped time.Time
	// Of the time in which about limit streams have run:
	bytes   int64
	elapsed time.Duration
}

func newSlots(fixed int) *slots {
	if fixed > 0 {
		return &slots{limit: fixed, fixed: true}
	}
	return &slots{limit: firstSlots}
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
	if rate <= s.rate*(1+slotGain) || s.rate == 0 {
		s.growing = !s.growing
	}
	if s.growing {
		s.limit += s.limit / 2
	} else {
		s.limit = max(fewestSlots, (2*s.limit+2)/3)
	}
	s.rate, s.bytes, s.elapsed = rate, 0, 0
}
