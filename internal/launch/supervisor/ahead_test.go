package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachLeaderIsToldToReadAheadUntilTheJobHasResumed(t *testing.T) {
	w := newWorldOf(t, 6, 7, Config{Spares: 3})
	w.save(1)
	w.down(2)
	w.pass(time.Second)
	for _, leader := range []string{"n4", "n4", "n5"} {
		w.state.Leader = leader
		w.step(nil)
	}
	w.state.Run.RestoredId, w.state.Leader = 1, "n4"
	w.step(nil)
	require.Equal(t, []string{"n3:5-6", "n3:5-6", "n3:5-6"}, w.staged)
}
