package launch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestPastTheDeadlineOnlyADrainThatGetsOnIsAwaited(t *testing.T) {
	deadline, later := start.Add(time.Hour), start.Add(2*time.Hour)
	moving, full := &pb.Status{Drain: &pb.DrainStatus{BytesDone: 1}}, &pb.Status{StoreError: "full"}
	var h headway
	require.False(t, h.stuckAfter(deadline, deadline, start, full))
	require.False(t, h.stuckAfter(time.Time{}, later, start, full))
	require.True(t, h.stuckAfter(deadline, later, start, nil))
	h.update(later, moving)
	require.False(t, h.stuckAfter(deadline, later, start, moving))
	require.True(t, h.stuckAfter(deadline, later, start, full))
}

func TestDisklessAgentsMayHaveTheOnlyCopies(t *testing.T) {
	status := &pb.Status{Nodes: []*pb.NodeStatus{{Hello: &pb.Hello{}}}, Checkpoints: []*pb.CheckpointInfo{{State: "saved"}, {State: "saved"}}}
	require.False(t, onlyInMemory(status))
	status.Nodes[0].Hello.Diskless = true
	require.True(t, onlyInMemory(status))
	status.Checkpoints[1].State = "durable"
	require.False(t, onlyInMemory(status))
	status.Checkpoints[0].Pinned = true
	require.True(t, onlyInMemory(status))
}

func TestAJobThatIsLeftUndrainedIsRequeuedOnlyIfTheStoreGained(t *testing.T) {
	for durable, requeued := range map[uint64]bool{1: false, 2: true} {
		r := Result{Outcome: Finished, began: 1}
		r.leaveUndrained(errDeadline, &pb.Status{Checkpoints: []*pb.CheckpointInfo{{Id: durable, State: "durable"}, {Id: 3, State: "saved"}}})
		require.Equal(t, Stopped, r.Outcome)
		require.Equal(t, requeued, r.requeue)
	}
}
