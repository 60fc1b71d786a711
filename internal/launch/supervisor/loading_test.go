package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStartWaitsWhileItsLeaderReadsTheManifests(t *testing.T) {
	s := newSupervisor(Config{Program: "true", NodeWait: nodeWait}, Shape{Joining: true}, runPrefix+"a", start)
	const reads = time.Hour
	age := time.Duration(0)
	// After that hour the claim fails, and is made again and again.
	for ; s.Decide(Observation{Now: start.Add(age), Loaded: uint64(age % reads / time.Second)}).Result == nil; age += time.Second {
		require.Less(t, age, 2*reads)
	}
	require.InDelta(t, (reads + nodeWait).Seconds(), age.Seconds(), 10)
}
