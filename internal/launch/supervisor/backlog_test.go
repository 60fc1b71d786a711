package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

func TestABacklogIsNotLeftToKeepersTwice(t *testing.T) {
	for _, end := range []string{"drained", "out of time", "stalled", "its own"} {
		t.Run(end, func(t *testing.T) {
			w := newLarge(t, Config{})
			month := w.state.Checkpoints[0]
			month.State, month.Owed, month.Whole = pb.StateSaved, true, true
			if w.first = proto.CloneOf(w.state); end == "its own" {
				w.first.Checkpoints = nil
			}
			standByFor(w)
			computeUntil(w, 0, 0)
			obey(w)
			drainFor := func(d time.Duration) {
				for until := w.clock.Add(d); w.clock.Before(until) && w.offers == 0; w.step(nil) {
					w.state.Drain.BytesDone++
					w.clock = w.clock.Add(stepTime)
				}
			}
			if drainFor(15 * time.Minute); end == "its own" {
				require.Equal(t, 1, w.offers, w.log)
				require.Greater(t, timeLeft(w), (allotted - 5*time.Minute).Seconds())
				return
			}
			require.Zero(t, w.offers, w.log)
			switch end {
			case "drained":
				month.State = pb.StateDurable
				w.step(nil)
			case "out of time":
				drainFor(allotted)
				require.InDelta(t, forKeepers.Seconds(), timeLeft(w), 2*stepTime.Seconds())
			case "stalled":
				w.pass(nodeWait + stepTime)
			}
			require.Equal(t, 1, w.offers, w.log)
		})
	}
}
