package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStartUpLastsUntilTheRanksAskForTheirState(t *testing.T) {
	w := newWorld(t, 4, Config{})
	w.clock, w.state.Run.Waiting, w.state.Run.Size = w.clock.Add(90*time.Second), true, 1
	w.step(nil)
	require.Zero(t, w.History().StartUp, "the wait may be for a save")
	w.clock, w.state.Run.Waiting, w.state.Run.RestoredId = w.clock.Add(time.Hour), false, 1
	w.step(nil)
	require.Equal(t, 90*time.Second, w.History().StartUp)
}
