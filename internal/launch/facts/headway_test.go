package facts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestPastTheDeadlineOnlyADrainThatGetsOnIsAwaited(t *testing.T) {
	start := time.Unix(1e9, 0)
	deadline, later := start.Add(time.Hour), start.Add(2*time.Hour)
	moving, full := &pb.Status{Drain: &pb.DrainStatus{BytesDone: 1}}, &pb.Status{StoreError: "full"}
	var h Headway
	require.False(t, h.StuckAfter(deadline, deadline, start, full))
	require.False(t, h.StuckAfter(time.Time{}, later, start, full))
	require.True(t, h.StuckAfter(deadline, later, start, nil))
	h.Update(later, moving)
	require.False(t, h.StuckAfter(deadline, later, start, moving))
	require.True(t, h.StuckAfter(deadline, later, start, full))
}

func TestDisklessAgentsMayHaveTheOnlyCopies(t *testing.T) {
	status := &pb.Status{Nodes: []*pb.NodeStatus{{Hello: &pb.Hello{}}}, Checkpoints: []*pb.CheckpointInfo{{State: "saved", Candidate: true}, {State: "saved", Candidate: true}}}
	require.False(t, OnlyInMemory(status))
	status.Nodes[0].Hello.Diskless = true
	require.True(t, OnlyInMemory(status))
	status.Checkpoints[1].State = "durable"
	require.False(t, OnlyInMemory(status))
	status.Checkpoints[0].Pinned = true
	require.True(t, OnlyInMemory(status))
}

func TestDrainsOfOneSizeThatFollowEachOtherAreHeadway(t *testing.T) {
	start := time.Unix(1e9, 0)
	var h Headway
	for n := range uint64(3) {
		now := start.Add(time.Duration(n) * time.Hour)
		h.Update(now, &pb.Status{Drain: &pb.DrainStatus{Id: n + 1, BytesDone: 100}, Totals: &pb.Totals{Durable: n}})
		require.Zero(t, h.Still(now, start))
	}
}
