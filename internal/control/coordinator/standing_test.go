package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	levels "halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/pb"
)

// saving leaves a run on the last of three nodes, with a checkpoint saved.
func saving(t *testing.T) (*story, *pb.RunReport) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	s.hello.Settings.IntervalMs = 300_000
	run := s.launch("run")
	s.ups[0].Report, s.ups[2].Report = s.ups[2].Report, s.ups[0].Report
	s.capture(run)()
	s.pass(10 * time.Second)
	require.Equal(t, levels.OK, s.verdict().Level, s.verdict().Problems)
	return s, run
}

func (s *story) verdict() *levels.Summary { return levels.Summarize(s.c.reporter.Status(false)) }

func TestANewLeaderTellsABrokenRunFromAFinishedOne(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*story, *pb.RunReport)
		want   string
	}{
		"its node died earlier":    {func(s *story, _ *pb.RunReport) { s.c.Disconnect(3, s.now) }, levels.Broken},
		"its rank died earlier":    {func(_ *story, run *pb.RunReport) { run.Connected, run.Died = 0, 1 }, levels.Broken},
		"its node was the leader":  {func(*story, *pb.RunReport) {}, levels.Broken},
		"it had closed beforehand": {func(s *story, _ *pb.RunReport) { s.ups[2].Report.Runs = nil }, levels.Idle},
	} {
		s, run := saving(t)
		c.before(s, run)
		s.pass(time.Second)
		s.ups = s.ups[:2]
		s.lead(s.c.cat)
		for range 20 {
			s.pass(time.Second)
			require.False(t, c.want == levels.Broken && s.verdict().Level == levels.OK, name)
		}
		require.Equal(t, c.want, s.verdict().State, name)
	}
}

func TestARunIsWholeAgainWhenItsNodeReturns(t *testing.T) {
	s, _ := saving(t)
	s.c.Disconnect(3, s.now)
	s.pass(5 * time.Second)
	require.Equal(t, levels.Critical, s.verdict().Level)
	s.c.Connect(3, s.ups[2], s.now)
	s.pass(time.Second)
	require.Equal(t, levels.OK, s.verdict().Level)
}

func TestALeaderThatIsNotAnsweredVouchesForNothing(t *testing.T) {
	s, _ := saving(t)
	for _, want := range []string{levels.Warning, levels.OK} {
		s.c.Overdue = want != levels.OK
		s.pass(4 * time.Second)
		require.Equal(t, want, s.verdict().Level)
	}
}

func TestTheFirstSaveAndADrainsEndAreNoTrouble(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.hello.Settings.IntervalMs = 300_000
	run := s.launch("run")
	s.pass(10 * time.Second)
	sawDurable := false
	for second := range 40 {
		if second%10 == 0 {
			s.capture(run)()
		}
		for _, task := range s.c.tasks.All() {
			up := s.ups[task.Node.Session()-1]
			up.Report.Tasks = append(up.Report.Tasks, &pb.TaskReport{Id: task.ID(), Done: true})
		}
		s.between = func() {
			m := s.verdict()
			require.Equal(t, levels.OK, m.Level, m.Problems)
			require.False(t, sawDurable && m.Durable == nil)
			sawDurable = m.Durable != nil
		}
		s.pass(time.Second)
	}
	require.Greater(t, s.c.cat.Totals.Durable, uint64(1))
}

func TestARunHasNotFailedIfItsRanksClosedWhileTheirNodeWasSilent(t *testing.T) {
	for name, c := range map[string]struct {
		retired *pb.Retired
		failed  bool
	}{
		"closed":         {&pb.Retired{Run: "run", Closed: 1}, false},
		"died":           {&pb.Retired{Run: "run"}, true},
		"of another run": {&pb.Retired{Run: "other", Closed: 1}, true},
		"a new agent":    {nil, true},
	} {
		s, _ := saving(t)
		s.c.Disconnect(3, s.now)
		s.pass(5 * time.Second)
		require.True(t, s.c.runs.Failed(), name)
		s.ups[2].Report.Runs, s.ups[2].Report.Retired = nil, c.retired
		s.c.Connect(3, s.ups[2], s.now)
		s.pass(time.Second)
		require.Equal(t, c.failed, s.c.runs.Failed(), name)
	}
}
