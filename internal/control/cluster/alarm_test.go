package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAlarmRingsWhateverIsCancelledAroundIt(t *testing.T) {
	a, err := processAlarms()
	require.NoError(t, err)
	rung := make(chan string, 3)
	defer a.after(time.Hour, func() { rung <- "late" })()
	cancel := a.after(time.Minute, func() { rung <- "cancelled" })
	for range 2 {
		spent := a.after(time.Millisecond, func() { rung <- "due" })
		cancel()
		require.Equal(t, "due", <-rung)
		spent()
	}
}
