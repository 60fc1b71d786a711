package coordinator

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// A rank repeats its hold with every later call, and only the first that is saved pins anything.
func TestAHoldPinsTheCheckpointBeforeItOnce(t *testing.T) {
	s, run, saved := relaunched(t)
	for step := range int64(5) {
		s.capture(run, func(a *pb.AttemptReport) {
			a.Step, a.Replaces, a.Hold, a.HoldSeq = step, math.MaxUint64, "nothing was read", 1
		})()
		s.pass(6 * time.Second)
	}
	require.Equal(t, []uint64{saved}, s.c.cat.Next.Pins)
	require.Equal(t, "nothing was read", s.c.reporter.List()[0].PinNote)

	s.c.term.Log(&pb.Entry{Op: &pb.Entry_Unpin{Unpin: saved}})
	s.pass(6 * time.Second)
	require.Empty(t, s.c.cat.Next.Pins)
}
