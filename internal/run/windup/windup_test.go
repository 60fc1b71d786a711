package windup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/waits"
)

func TestALaterLeaderDoesNotUndoThatTheJobIsAbandoned(t *testing.T) {
	var seen sightings
	now := time.Now()
	seen.take(&pb.Status{UnsupervisedMs: waits.LauncherLost.Milliseconds() + 1}, now)
	require.False(t, seen.abandoned)

	leftOver := &pb.Status{Waiting: "too few nodes", TooFewNodes: true}
	seen.take(nil, now)
	seen.take(leftOver, now)
	require.True(t, seen.othersLeft(leftOver))
	require.False(t, seen.knownToAll(now))
	require.True(t, seen.knownToAll(now.Add(2*waits.CalmEvery)))

	leftOver.Supervised = true
	seen.take(leftOver, now)
	require.False(t, seen.abandoned || seen.suspected, "a `kedge run` that asks again does")
}
