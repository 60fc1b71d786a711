package storework

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
