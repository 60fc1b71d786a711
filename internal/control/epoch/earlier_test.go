package epoch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// The leader misses only the nodes that have joined in its allocation, and renews slowly while it hears them all.
func TestANodeListedOnlyFromAnEarlierAllocationOutwaitsACalmLeader(t *testing.T) {
	w := &Watcher{Hello: &pb.Hello{Name: "b", Allocation: "second"}, lease: &pb.Lease{}}
	w.entry = &pb.Ledger{RosterAllocation: "second", Roster: []*pb.Member{{Name: "a"}, {Name: "b", Earlier: true}}}
	require.Greater(t, w.lasts(), timing.CalmRenewal)
	w.entry.Roster[1].Earlier = false
	require.Equal(t, w.pace().Lease(), w.lasts())
}
