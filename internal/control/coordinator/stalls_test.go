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
		require.InDelta(t, want, s.c.work.DrainStatus().LastStallMs, 2000)
	}
}
