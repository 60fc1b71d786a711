package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheEpochsClockIgnoresReadingsThatWereHeldUp(t *testing.T) {
	var c epochClock
	now := time.Now()
	theirs := now.Add(-5 * time.Hour)
	c.hear(0, now)
	require.Zero(t, c.skew(now))
	c.hear(theirs.UnixMilli(), now)
	c.hear(theirs.Add(time.Second).UnixMilli(), now.Add(time.Minute))
	require.InDelta(t, 5*time.Hour, c.skew(now.Add(time.Hour)), float64(2*time.Millisecond))
}
