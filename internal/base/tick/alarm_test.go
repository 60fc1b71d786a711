package tick

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAlarmRingsWhateverIsCancelledAroundIt(t *testing.T) {
	a, err := newAlarms()
	require.NoError(t, err)
	rung := make(chan string, 3)
	defer a.set(time.Now().Add(time.Hour), func() { rung <- "late" })()
	cancel := a.set(time.Now().Add(time.Minute), func() { rung <- "cancelled" })
	for range 2 {
		spent := a.set(time.Now().Add(time.Millisecond), func() { rung <- "due" })
		cancel()
		require.Equal(t, "due", <-rung)
		spent()
	}
}
