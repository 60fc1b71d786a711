package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestTheJobIsLaunchedAgainForANewerCheckpointOnlyIfThatIsSooner(t *testing.T) {
	for gain, launches := range map[time.Duration]int{5 * time.Minute: 1, 7 * time.Minute: 2} {
		w := newWorld(t, 4, Config{MaxFailures: 1})
		w.pass(5 * time.Minute) // of which the start-up took four
		newer := &pb.Newer{Id: 9, Step: 900, GainMs: gain.Milliseconds(), AskedAgoMs: time.Minute.Milliseconds()}
		w.state.Run.Newer = newer
		w.step(nil)
		require.Zero(t, w.kills, "its restore may yet succeed")
		w.step(nil)
		w.step(nil)
		require.Equal(t, launches, w.launches)
		require.Zero(t, w.failures)

		if launches > 1 { // its nodes have gone again, and come back again
			newer.Abandoned, w.state.Run.Newer = false, newer
			w.pass(time.Minute)
			require.Equal(t, launches, w.launches)
		}
	}
}
