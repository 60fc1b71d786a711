package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

func withNaNs(n int64) func(*pb.AttemptReport) {
	return func(a *pb.AttemptReport) { a.Bundle.Floats = []*pb.Floats{{Name: "u", Values: 1000, Nonfinite: n}} }
}

func (s *story) saveOne(run *pb.RunReport, edits ...func(*pb.AttemptReport)) {
	s.capture(run, edits...)()
	s.pass(4 * time.Second)
}

func (s *story) pinnedSteps() (steps []int64) {
	for _, k := range s.c.reporter.List() {
		if k.Pinned {
			steps = append(steps, k.Step)
		}
	}
	return steps
}

// The store never hears of the pin, and no drain finishes. The next epoch has only the nodes' records.
func TestACleanCheckpointThatIsOnlySavedStaysPinnedInTheNextEpoch(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.saveOne(run, withNaNs(0))
	s.saveOne(run, withNaNs(0))
	s.storeDown = true
	for _, n := range []int64{1, 10, 100, 1000} {
		s.saveOne(run, withNaNs(n))
	}
	require.Equal(t, []int64{2}, s.pinnedSteps())

	s.restart()
	s.pass(time.Minute)
	require.Equal(t, []int64{2}, s.pinnedSteps())
	all := s.c.reporter.List()
	require.Len(t, all[len(all)-1].BlowUps, 1)
}

func TestNaNsThatComeAndGoLeaveAPinForTheBlowUp(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	for _, n := range []int64{0, 9, 0, 9, 0, 9, 0, 9, 0, 1, 2, 3, 4, 5} {
		s.saveOne(run, withNaNs(n))
	}
	require.Equal(t, []int64{1, 3, 9}, s.pinnedSteps())
}

func TestAFalseAlarmLeavesTheUsersPins(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	for i, n := range []int64{0, 9, 0, 9, 0, 9, 0, 9, 0, 9, 0, 9} {
		s.saveOne(run, withNaNs(n), func(a *pb.AttemptReport) { a.Pin = i+1 == 5 })
		if i+1 == 7 {
			s.c.Command(1, &pb.Command{Verb: pb.Command_PIN, Id: s.c.cat.LastId})
			s.pass(4 * time.Second)
		}
	}
	require.Equal(t, []int64{1, 3, 5, 7, 11}, s.pinnedSteps())
}

func TestTheJobsClockOnlyAdvances(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	var clocks []int64
	for _, jump := range []time.Duration{0, 0, -48 * time.Hour, 0, 48 * time.Hour} {
		if s.now = s.now.Add(jump); jump != 0 {
			s.lead(s.c.cat)
		}
		s.saveOne(run)
		clocks = append(clocks, s.c.cat.Find(s.c.cat.LastId).Record.ClockMs/1000)
	}
	require.Equal(t, []int64{0, 5, 5, 10, 48*3600 + 15}, clocks)
}

func TestTheOwnerDrainsABundleUntilItGoes(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.saveOne(s.launch("run1"))
	require.Equal(t, "a", s.c.tasks.All()[0].Node.Name())
	s.ups[0].Report.Holdings = nil
	s.finishTasks(func(t *tasks.Task) *pb.TaskReport {
		if t.Node.Name() == "a" {
			return &pb.TaskReport{Error: "it is gone"}
		}
		return succeed(t)
	})
	require.True(t, slices.ContainsFunc(s.c.cat.Checkpoints, (*pb.Checkpoint).Durable))
}

func TestAStoreThatLoggedNoRuleKeepsAsManyAsItHad(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.hello.Settings.KeepDurable = 5
	s.lead(s.c.cat)
	run := s.launch("run1")
	for range 6 {
		s.saveOne(run)
		s.finishTasks(succeed)
	}
	s.claim("second", "c", "d")
	s.c.cat.Next.KeepRule, s.c.cat.Next.KeepDurable = "", 0
	s.pass(2 * time.Minute)
	require.Len(t, s.c.reporter.List(), 5)
	require.Equal(t, "5", s.c.cat.Stored.KeepRule)
}

func TestDrainWaitsUntilTheStoreLogListsWhatTheRuleIsOwed(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_KEEP, Rule: "2,1steps:5"}).Error)
	run := s.launch("run1")
	for range 3 {
		s.saveOne(run)
	}
	run.Connected = 0
	s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
	for i := 0; i < 100 && s.answers[1] == nil; i++ {
		for _, task := range s.c.tasks.All() {
			up := s.ups[task.Node.Session()-1]
			up.Report.Tasks = append(up.Report.Tasks, &pb.TaskReport{Id: task.ID(), Done: true})
		}
		s.between = func() { // the answer is made in the step, before the store's work on it
			for _, k := range s.c.cat.Checkpoints {
				if !s.c.desk.AnyRequest() {
					require.True(t, k.Durable(), "step %d", k.Record.Step)
				}
			}
		}
		s.pass(time.Second)
	}
	require.Empty(t, s.answers[1].Error)
	require.Len(t, s.c.cat.Checkpoints, 3)
}

func TestDrainWaitsForTheHoldersOfWhatTheRuleIsOwed(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c", "d", "e")
	require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_KEEP, Rule: "2,1steps:5"}).Error)
	run := s.launch("run1")
	s.save(run, 3, 4)
	s.save(run, 0, 1)
	run.Connected = 0
	s.c.Disconnect(4, s.now)
	s.c.Disconnect(5, s.now)
	s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
	s.finishTasks(succeed)
	require.True(t, s.c.cat.Find(s.c.cat.LastId).Durable())
	s.pass(5 * time.Second)
	require.Nil(t, s.answers[1])
	s.pass(s.c.term.RestoreWait())
	require.NotNil(t, s.answers[1])
}
