package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

func TestACheckThatWaitsBehindOthersOnItsNodeHasNotStalled(t *testing.T) {
	s, _ := drainedOnce(t)
	s.c.Command(1, &pb.Command{Verb: pb.Command_VERIFY})
	s.pass(5 * time.Second)
	tasks := s.c.tasks.Of(s.c.fleet.Named("a"))
	require.Len(t, tasks, 2)
	moving := &pb.TaskReport{Id: tasks[1].ID()}
	s.ups[0].Report.Tasks = []*pb.TaskReport{moving}
	s.ups[1].Report.Tasks = []*pb.TaskReport{{Id: s.c.tasks.Of(s.c.fleet.Named("b"))[0].ID(), Done: true}}
	for range 60 {
		moving.BytesDone++
		s.pass(time.Second)
	}
	s.finishTasks(succeed)
	require.Empty(t, s.answers[1].Findings)
}

func TestVerifyDoesNotAskForACopyThatHasGoneSinceItBegan(t *testing.T) {
	s, _ := threeDrained(t)
	s.c.Command(1, &pb.Command{Verb: pb.Command_VERIFY})
	s.pass(5 * time.Second)
	report := s.ups[1].Report
	gone := report.Holdings[2].Bundle
	report.Holdings = report.Holdings[:2] // as when the job needs its memory
	s.finishTasks(func(t *tasks.Task) *pb.TaskReport {
		if t.Kind == pb.Task_CHECK && t.Node.Name() == "b" && t.Bundle().Id == gone {
			return &pb.TaskReport{Error: "node b does not hold the bundle"}
		}
		return &pb.TaskReport{}
	})
	require.Empty(t, s.answers[1].Findings)
}

func TestAnOldRecordOfADeletedCheckpointIsNotListedAsLost(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.hello.Settings.Keep = 3
	s.lead(s.c.cat)
	run := s.launch("run1")
	for range 6 {
		s.saveOne(run)
	}
	deleted := s.records[s.c.cat.LastId-4]
	require.Nil(t, s.c.cat.Find(deleted.Id))
	s.finishTasks(s.writeBundle)
	s.finishTasks(s.writeBundle)
	s.saveOne(run)
	s.finishTasks(s.writeBundle)

	s.claim("second", "c", "d")
	s.hello.Settings.Keep = 3
	s.ups[0].Records, s.ups[0].Inherited = []uint64{deleted.Id}, []*pb.Record{deleted}
	s.lead(s.c.cat)
	s.pass(3 * time.Minute)
	require.Equal(t, []int64{6, 7}, s.steps())
}

func TestARankHearsOfAMendingOnlyOnceTheStoreLogHasIt(t *testing.T) {
	s, k := drainedOnce(t)
	s.ups[1].Report.Damage = []*pb.Damage{{Serial: 1, Bundle: k.Record.Bundles[0].Id}}
	s.pass(5 * time.Second)
	s.between = func() {
		require.False(t, s.outcomes()[0].Durable && slices.Contains(s.c.cat.Stored.Durable[0].Bad, 0))
	}
	s.finishTasks(succeed)
	require.True(t, s.outcomes()[0].Durable)
}
