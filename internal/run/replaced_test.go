package run

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestOnlyALaterAllocationEndsASupervisor(t *testing.T) {
	var seen tenure
	ends := func(allocation string, epoch uint64) bool {
		leader := &pb.NodeStatus{Hello: &pb.Hello{Name: "n0", Incarnation: 1, Allocation: allocation}}
		return seen.endedBy(&pb.Status{Leader: "n0", Epoch: epoch, Nodes: []*pb.NodeStatus{leader}}, "own")
	}
	require.False(t, ends("earlier", 1))
	require.False(t, ends("own", 2))
	require.False(t, ends("earlier", 1), "a leader that does not know yet that it is replaced")
	require.False(t, seen.endedBy(nil, "own"))
	require.False(t, ends("own", 3))
	require.True(t, ends("later", 4))
}
