package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

// afterALoss leaves two checkpoints of 100 bytes, whose only copies are on b, and a launcher that goes on without their owner.
func afterALoss(t *testing.T) *story {
	s := newStory(t)
	s.claim("first", "a", "b", "c", "d", "e")
	run := s.launch("run1")
	for range 2 {
		s.saveOne(run, func(a *pb.AttemptReport) { a.Bundle.Bytes = 100 })
	}
	s.c.Disconnect(1, s.now)
	s.c.Command(100, &pb.Command{Verb: pb.Command_GIVE_UP, AssumeDead: []string{"a"}, Wait: true})
	return s
}

func tasksOfKind(s *story, kind pb.Task_Kind) []*tasks.Task {
	return slices.DeleteFunc(slices.Clone(s.c.tasks.All()), func(t *tasks.Task) bool { return t.Kind != kind || t.Ended() })
}

func repairedSteps(s *story) (steps []int64) {
	for _, t := range tasksOfKind(s, pb.Task_FETCH) {
		steps = append(steps, t.Checkpoint.Record.Step)
	}
	return steps
}

func TestRepairBeginsAtOnceWithTheNewestAlone(t *testing.T) {
	s := afterALoss(t)
	s.pass(2 * time.Second) // the second step follows the command, and is within the time that nodes get to return
	require.Equal(t, []int64{2}, repairedSteps(s))
	s.pass(10 * time.Second)
	require.Equal(t, []int64{2}, repairedSteps(s), "the older one would take half of the holder's link")
}

func TestRepairLeavesTheLinkToASpareAndThenUsesWhatThatHasRead(t *testing.T) {
	for _, spare := range []int{2, 3, 4} {
		s := afterALoss(t)
		s.pass(5 * time.Second)
		name := s.ups[spare].Hello.Name
		s.readAhead(name)
		s.pass(5 * time.Second)
		require.Empty(t, repairedSteps(s))

		stage := tasksOfKind(s, pb.Task_STAGE)[0]
		s.ups[spare].Report.Tasks = []*pb.TaskReport{{Id: stage.ID(), BytesDone: 100, Done: true}}
		s.pass(time.Second)
		require.Equal(t, []int64{2, 1}, repairedSteps(s), "the newest takes no link")
		require.Equal(t, name, tasksOfKind(s, pb.Task_FETCH)[0].Node.Name())
	}
}

func TestRepairKeepsOffOnlyTheNodesThatARestoreUses(t *testing.T) {
	for reader, goesOn := range map[int]bool{4: true, 3: false} {
		s := newStory(t)
		s.claim("first", "a", "b", "c", "d", "e", "f")
		run := s.launch("run1")
		s.save(run, 0, 1)
		s.save(run, 4, 5)
		if !goesOn { // the holder of the older one has the newer too
			s.ups[1].Report.Holdings = append(s.ups[1].Report.Holdings, s.ups[4].Report.Holdings...)
		}
		s.c.Disconnect(1, s.now)
		s.ups[reader].Report.Runs = []*pb.RunReport{
			{Id: "run2", Job: "job", Size: 1, Ranks: run.Ranks, Connected: 1, Active: true, Rounds: []*pb.RoundReport{{}}},
		}
		run.Connected = 0
		s.pass(time.Second)
		s.c.Command(100, &pb.Command{Verb: pb.Command_GIVE_UP, AssumeDead: []string{"a"}})
		s.pass(10 * time.Second)
		require.True(t, s.c.restores.UnderWay())
		require.Equal(t, goesOn, slices.Contains(repairedSteps(s), 1))
	}
}
