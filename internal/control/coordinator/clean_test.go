package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

func TestCleanDropsNothingUntilTheStoreHasThePinsToo(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.save(run, 0, 1)
	pin := s.c.cat.LastId
	s.c.Command(1, &pb.Command{Verb: pb.Command_PIN, Id: pin})
	s.save(run, 0, 1)
	s.c.Command(2, &pb.Command{Verb: pb.Command_CLEAN})
	s.pass(5 * time.Second)
	require.Contains(t, s.answers[2].Error, "a run is going on")

	run.Connected = 0
	s.c.Command(3, &pb.Command{Verb: pb.Command_CLEAN})
	s.finishTasks(func(t *tasks.Task) *pb.TaskReport {
		if t.Checkpoint.Record.Id == pin {
			return &pb.TaskReport{Error: "the store is full"}
		}
		return &pb.TaskReport{}
	})
	require.Empty(t, s.sent["a"].Orders.Drop)
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	require.Len(t, s.sent["a"].Orders.Drop, 2)
	require.Nil(t, s.answers[3], "the nodes still list their copies")
	s.ups[0].Report.Holdings, s.ups[1].Report.Holdings = nil, nil
	s.pass(time.Second)
	require.Equal(t, "durable", s.answers[3].Checkpoints[0].State)
}

func TestCleanLeavesWhatAbsentNodesCouldMakeWhole(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c", "d", "e")
	run := s.launch("run1")
	s.save(run, 0, 1)
	s.save(run, 3, 4)
	run.Connected = 0
	s.c.Disconnect(4, s.now)
	s.c.Disconnect(5, s.now)
	s.c.Command(1, &pb.Command{Verb: pb.Command_CLEAN})
	s.pass(35 * time.Second)
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	require.Contains(t, s.answers[1].Error, "d, e may hold")
	require.Empty(t, s.sent["a"].Orders.Drop)
}
