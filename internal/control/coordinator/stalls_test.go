package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheLeaderReportsAStallUntilItBecomesUsual(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.save(run, 0, 1)
	s.endDrain("")
	for _, want := range []float64{20_000, 0} {
		s.save(run, 0, 1)
		s.pass(20 * time.Second)
		s.endDrain("")
		require.InDelta(t, want, s.c.drainStatus().LastStallMs, 2000)
	}
}

func TestASlowSyncIsNoStall(t *testing.T) {
	var m stallMeter
	now := time.Unix(1, 0)
	for range 2 {
		m.begin(now)
		m.reach(100, now.Add(time.Second))
		now = now.Add(time.Minute)
		require.Zero(t, m.end(now))
	}
}
