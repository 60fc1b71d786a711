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
)

// slots finds how many streams the store likes, by climbing: it goes on in the
// same direction while throughput rises, and turns round when it does not.
type slots struct {
	limit int
	fixed bool

	growing bool
	bytes   int64     // moved in this window
	since   time.Time // zero unless the slots have been full since then
	rate    float64   // in the last window
}

func newSlots(fixed int) *slots {
	if fixed > 0 {
		return &slots{limit: fixed, fixed: true}
	}
	return &slots{limit: firstSlots}
}

func (s *slots) count(before, after *pb.Usage) {
	s.bytes += max(0, after.GetStoreRead()-before.GetStoreRead()) + max(0, after.GetStoreWritten()-before.GetStoreWritten())
}

func (s *slots) step(now time.Time, busy int, window time.Duration) {
	if s.fixed || busy < s.limit/2 || s.since.IsZero() {
		s.since, s.bytes = now, 0
		return
	}
	elapsed := now.Sub(s.since)
	if elapsed < window {
		return
	}
	rate := float64(s.bytes) / elapsed.Seconds()
	if rate <= s.rate*(1+slotGain) || s.rate == 0 {
		s.growing = !s.growing
	}
	if s.growing {
		s.limit += s.limit / 2
	} else {
		s.limit = max(fewestSlots, (2*s.limit+2)/3)
	}
	s.rate, s.since, s.bytes = rate, now, 0
}
