package coordinator

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/pb"
)

// Each stream is limited by its node, the store by its budget, and past a knee it slows down.
// For half of every 30 s, saves take a third of the bandwidth.
func TestSlotsFindWhatTheStoreLikes(t *testing.T) {
	for _, store := range []struct{ stream, total, knee float64 }{{0.4e9, 40e9, 256}, {1e9, 0.4e9, 64}, {1e9, 30e6, 8}} {
		s, now, random := newSlots(0), time.Unix(0, 0), rand.New(rand.NewPCG(1, 0))
		const seconds = 2000
		moved, possible := 0.0, 0.0
		for second := range seconds {
			streams := float64(s.limit)
			rate := min(streams*store.stream, store.total/math.Sqrt(max(1, streams/store.knee)))
			share := 1 - float64(second/15%2)/3
			rate *= share
			moved, possible, now = moved+rate, possible+store.total*share, now.Add(time.Second)
			s.count(nil, &pb.Usage{StoreWritten: int64(rate * (0.95 + 0.1*random.Float64()))})
			s.step(now, s.limit, 4*time.Second)
		}
		require.Greater(t, moved/possible, 0.9, "%+v", store)
	}
}
