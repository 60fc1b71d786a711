package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// follow shows a stopper, every 5 s, a drain that takes 100 s and also stands still for stall after from.
// It returns the stopper's figure at each status.
func follow(s *stopper, id uint64, from, stall time.Duration) (figures []time.Duration) {
	const rate = 1 << 30
	for age := 5 * time.Second; age < 100*time.Second+stall; age += 5 * time.Second {
		stood := min(max(age-from, 0), stall)
		d := &pb.DrainStatus{Id: id, Bytes: 100 * rate, BytesDone: int64((age - stood).Seconds()) * rate, LastTookMs: 10_000}
		if age <= from+stall {
			d.StillMs = stood.Milliseconds()
		}
		d.AgeMs = age.Milliseconds()
		s.measure(d)
		figures = append(figures, s.drainTakes.Round(time.Second))
	}
	return figures
}

func TestAStallCountsOnceInTheDrainUnderWay(t *testing.T) {
	const stall = 10 * time.Minute
	for from := time.Duration(0); from < 90*time.Second; from += time.Second {
		figures := follow(&stopper{}, 1, from, stall)
		for _, figure := range figures {
			require.LessOrEqual(t, figure, 100*time.Second+stall, "a stall after %v", from)
		}
		require.Equal(t, 100*time.Second+stall, figures[len(figures)-1], "a stall after %v", from)
	}
}

func TestASlowDrainIsBelievedEarly(t *testing.T) {
	var s stopper
	for _, id := range []uint64{1, 2, 2} {
		figures := follow(&s, id, 0, 0)
		require.Equal(t, 10*time.Second, figures[0], "the last whole drain")
		for _, figure := range figures[3:] {
			require.Equal(t, 100*time.Second, figure)
		}
	}
}

func TestAStoreThatComesBackSlowIsMeasuredAnew(t *testing.T) {
	const percent = 1 << 30
	var s stopper
	see := func(seconds, done int64) {
		s.measure(&pb.DrainStatus{Id: 1, Bytes: 100 * percent, BytesDone: done * percent, AgeMs: seconds * 1000})
	}
	see(5, 35)
	see(10, 70)
	for done := int64(1); done <= 12; done++ { // the writes have failed, and now take 5 s for each percent
		see(10+5*done, done)
	}
	see(75, 13)
	require.Equal(t, 510*time.Second, s.drainTakes.Round(time.Second))
}

func TestADrainThatShowsNoRateTakesAtLeastItsAge(t *testing.T) {
	const bytes = 1 << 30
	s := stopper{started: start, deadline: start.Add(100 * time.Second)}
	see := func(seconds int64) time.Duration {
		s.measure(&pb.DrainStatus{Id: 1, Bytes: bytes, BytesDone: bytes, AgeMs: seconds * 1000, StillMs: (seconds - 1) * 1000})
		return s.drainTakes.Round(time.Second)
	}
	require.Zero(t, see(2), "a tenth of the time is allowed anyway")
	require.Equal(t, 20*time.Second, see(20))
	require.Equal(t, 30*time.Second, see(30))
}

// The drain gets to 80%, falls back to 50% and goes on slowly, with no status between 45% and that fall.
func TestASetbackBetweenTwoStatusesIsMeasuredAnew(t *testing.T) {
	var s stopper
	see := func(seconds, percent int64, storeError string) {
		done := percent << 20
		drain := &pb.DrainStatus{Id: 1, Bytes: 100 << 20, BytesDone: done, AgeMs: seconds * 1000}
		s.update(Observation{Status: &pb.Status{Drain: drain, StoreError: storeError}}, nil, 0)
	}
	see(3, 18, "")
	see(8, 45, "")
	for i := range int64(6) {
		see(15+5*i, 50+3*i, "connection refused")
	}
	require.InDelta(t, 167, s.unstalled.Seconds(), 1)
}
