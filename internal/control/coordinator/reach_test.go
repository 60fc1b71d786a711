package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

func TestARestoreFallsBackOnlyFromHoldersThatAreStillOutOfReach(t *testing.T) {
	for name, c := range map[string]struct {
		cut  int // of the three checkpoints, newest first
		step int64
	}{"mended": {0, 3}, "the newest": {1, 2}, "two": {2, 1}} {
		s := newStory(t)
		s.claim("first", "a", "b", "c")
		s.hello.Settings.Keep = 3
		s.lead(s.c.cat)
		run := s.launch("run1")
		for range 3 {
			s.save(run, 1, 2)
		}
		s.ups[0].Report.Runs = nil
		run = s.launch("run2")
		run.Rounds = []*pb.RoundReport{{Error: "nothing comes", ErrorCode: int32(errcode.Unreachable)}}
		s.pass(5 * time.Second)
		require.NotEmpty(t, s.c.cat.Round(0).GetChoice().GetError(), name)

		run.Rounds = []*pb.RoundReport{{Round: 1}}
		s.pass(2 * time.Second)
		answer := func(d time.Duration) {
			s.answerTrials(d, func(task *tasks.Task) bool { return task.Checkpoint.Record.Step <= int64(3-c.cut) })
		}
		answer(19 * s.c.term.RestoreWait())
		require.Equal(t, c.cut > 0, s.c.cat.Round(1) == nil, name)
		answer(3 * s.c.term.RestoreWait())
		choice := s.c.cat.Round(1).GetChoice()
		require.Equal(t, c.step, choice.GetStep(), name)
		require.Equal(t, c.cut > 0, choice.Note != "", name)
	}
}

func TestAFailedTrialOverALossyLinkIsMadeAgain(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	run := s.launch("run1")
	s.save(run, 0, 1)
	s.save(run, 1, 2)
	for _, up := range s.ups[1:] {
		up.Report.Paths = []*pb.Path{{From: "a", Lossy: 8}}
		s.ups[0].Report.Paths = append(s.ups[0].Report.Paths, &pb.Path{From: up.Hello.Name, Lossy: 8})
	}
	s.ups[0].Report.Runs = nil
	run = s.launch("run2")
	run.Rounds = []*pb.RoundReport{{Error: "nothing comes", ErrorCode: int32(errcode.Unreachable)}}
	s.pass(5 * time.Second)
	require.Contains(t, s.sick(), "a")
	run.Rounds = []*pb.RoundReport{{Round: 1}}
	s.finishTasks(func(task *tasks.Task) *pb.TaskReport {
		if task.Checkpoint.Record.Step == 2 {
			return &pb.TaskReport{Error: "nothing comes"}
		}
		return &pb.TaskReport{}
	})
	require.Nil(t, s.c.cat.Round(1))
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	require.EqualValues(t, 2, s.c.cat.Round(1).GetChoice().GetStep())
}

func TestNodesHearWhileAnyLosesPackets(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	s.save(s.launch("run1"), 0, 1)
	require.False(t, s.sent["b"].Orders.Lossy)
	for _, up := range s.ups[1:] {
		up.Report.Paths = []*pb.Path{{From: "a", Lossy: 8}}
		s.ups[0].Report.Paths = append(s.ups[0].Report.Paths, &pb.Path{From: up.Hello.Name, Lossy: 8})
	}
	s.pass(5 * time.Second)
	require.True(t, s.sent["b"].Orders.Lossy)
}

// answerTrials passes some trials and leaves the others silent, for so long or until round 1 has its choice.
func (s *story) answerTrials(d time.Duration, passes func(*tasks.Task) bool) {
	for end := s.now.Add(d); s.now.Before(end) && s.c.cat.Round(1) == nil; s.pass(time.Second) {
		for _, task := range s.c.tasks.All() {
			if report := s.ups[task.Node.Session()-1].Report; task.Kind == pb.Task_STAGE && passes(task) {
				report.Tasks = append(report.Tasks, &pb.TaskReport{Id: task.ID(), Done: true})
			}
		}
	}
}

func TestOneReadersFailureNeverPassesACheckpointOver(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c", "d")
	run := s.launch("run1")
	s.save(run, 0, 1)
	s.save(run, 1, 2)
	s.ups[0].Report.Runs = nil
	run = s.launch("run2")
	run.Rounds = []*pb.RoundReport{{Error: "nothing comes", ErrorCode: int32(errcode.Unreachable)}}
	s.pass(5 * time.Second)
	run.Rounds = []*pb.RoundReport{{Round: 1}}
	s.answerTrials(time.Hour, func(task *tasks.Task) bool { return task.Node.Name() != "a" || task.Checkpoint.Record.Step == 1 })
	require.Contains(t, s.c.cat.Round(1).GetChoice().GetError(), "a cannot read the newest checkpoint")
	require.Contains(t, s.sick(), "a")
}
